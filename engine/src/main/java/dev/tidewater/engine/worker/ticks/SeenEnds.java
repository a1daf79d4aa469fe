package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.TopicEnds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * The ends of one partition that one range has seen itself, from its position on. A range that stands still goes on confirming ends, so it
 * needs no controller to tell it when its backlog arrived. Once there are too many, the newest takes the place of the one before.
 */
final class SeenEnds {
    static final int MAX_ENDS = 1024;

    /** Beyond these it keeps only as many as leave no gap. */
    private static final int DENSE_ENDS = 32;

    /**
     * @param askedMillis Kafka had acknowledged nothing beyond it by then. It is {@link WatermarkRule#NONE} for a read, which cannot show that
     * @param answeredMillis Kafka had all before it by then
     * @param poll that of the {@link TableCuts} which began next
     */
    record End(long offset, int leaderEpoch, long askedMillis, long answeredMillis, long poll) {
        boolean has(long recordOffset, int recordEpoch) {
            return TopicEnds.covers(offset, leaderEpoch, recordOffset, recordEpoch);
        }
    }

    private final Deque<End> ends = new ArrayDeque<>();
    private long passedMillis = WatermarkRule.NONE;

    void add(End end) {
        End last = ends.pollLast();
        if (last != null && last.offset() == end.offset() && last.leaderEpoch() == end.leaderEpoch()) {
            long askedMillis = Math.max(last.askedMillis(), end.askedMillis());
            ends.add(new End(last.offset(), last.leaderEpoch(), askedMillis, last.answeredMillis(), last.poll()));
            return;
        }
        if (last != null && !isReplacedBy(end)) {
            ends.add(last);
        }
        ends.add(end);
    }

    /** Whether the last end, which has been taken out, can be done without. */
    private boolean isReplacedBy(End next) {
        return ends.size() + 1 >= MAX_ENDS
                || (ends.size() >= DENSE_ENDS
                        && ends.getLast().askedMillis() >= next.answeredMillis() - SourceTime.PROMPT_MILLIS / 2);
    }

    /** Says that the partition ended before all that is remembered. */
    void onNothingNew(long askedMillis) {
        passedMillis = Math.max(passedMillis, askedMillis);
    }

    Optional<End> firstWith(long offset, int leaderEpoch) {
        for (End end : ends) {
            if (end.has(offset, leaderEpoch)) {
                return Optional.of(end);
            }
        }
        return Optional.empty();
    }

    /** When it last found the record missing, or {@link WatermarkRule#NONE}. The offset must not have been forgotten. */
    long lackedMillis(long offset, int leaderEpoch) {
        long millis = passedMillis;
        for (End end : ends) {
            if (end.has(offset, leaderEpoch)) {
                break;
            }
            millis = Math.max(millis, end.askedMillis());
        }
        return millis;
    }

    void forgetBefore(long offset) {
        while (!ends.isEmpty() && ends.getFirst().offset() <= offset) {
            passedMillis = Math.max(passedMillis, ends.removeFirst().askedMillis());
        }
    }
}
