package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.ticks.TopicEnds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The ends of one partition that one range has seen itself, from its position on. A range that stands still goes on confirming ends, so it
 * needs no controller to tell it when its backlog arrived. Once there are too many, the newest takes the place of the one before.
 */
final class SeenEnds {
    static final int MAX_ENDS = 1024;

    /** Beyond these it keeps only as many as leave no gap. */
    private static final int DENSE_ENDS = 32;

    /**
     * @param asked Kafka had acknowledged nothing beyond it by then. It is null for a read, which cannot show that
     * @param answered Kafka had all before it by then
     * @param poll that of the {@link TableCuts} which began next
     * @param confirmMillis how long Kafka was then taking to confirm an end
     */
    record End(long offset, int leaderEpoch, @Nullable Reading asked, Reading answered, long poll, long confirmMillis) {
        boolean has(long recordOffset, int recordEpoch) {
            return TopicEnds.covers(offset, leaderEpoch, recordOffset, recordEpoch);
        }
    }

    private final Deque<End> ends = new ArrayDeque<>();
    private @Nullable Reading passed;

    void add(End end) {
        End last = ends.pollLast();
        if (last != null && last.offset() == end.offset() && last.leaderEpoch() == end.leaderEpoch()) {
            Reading asked = laterOf(last.asked(), end.asked());
            ends.add(new End(
                    last.offset(), last.leaderEpoch(), asked, last.answered(), last.poll(), last.confirmMillis()));
            return;
        }
        if (last != null && !isReplacedBy(end)) {
            ends.add(last);
        }
        ends.add(end);
    }

    /** Whether the last end, which has been taken out, can be done without. */
    private boolean isReplacedBy(End next) {
        Reading asked = ends.size() >= DENSE_ENDS ? ends.getLast().asked() : null;
        return ends.size() + 1 >= MAX_ENDS
                || (asked != null
                        && asked.progressMillis() >= next.answered().progressMillis() - SourceTime.PROMPT_MILLIS / 2);
    }

    /** Says that the partition ended before all that is remembered. */
    void onNothingNew(Reading asked) {
        passed = laterOf(passed, asked);
    }

    Optional<End> firstWith(long offset, int leaderEpoch) {
        for (End end : ends) {
            if (end.has(offset, leaderEpoch)) {
                return Optional.of(end);
            }
        }
        return Optional.empty();
    }

    /** When it last found the record missing, if it has. The offset must not have been forgotten. */
    Optional<Reading> lastWithout(long offset, int leaderEpoch) {
        Reading last = passed;
        for (End end : ends) {
            if (end.has(offset, leaderEpoch)) {
                break;
            }
            last = laterOf(last, end.asked());
        }
        return Optional.ofNullable(last);
    }

    void forgetBefore(long offset) {
        while (!ends.isEmpty() && ends.getFirst().offset() <= offset) {
            passed = laterOf(passed, ends.removeFirst().asked());
        }
    }

    private static @Nullable Reading laterOf(@Nullable Reading one, @Nullable Reading other) {
        return one == null || (other != null && other.progressMillis() >= one.progressMillis()) ? other : one;
    }
}
