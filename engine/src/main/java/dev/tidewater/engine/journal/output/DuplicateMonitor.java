package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Looks for late copies until their stamps have expired. A partition that was emptied and then moved has forgotten their producer, and
 * nothing else refuses them, so all that the job can do is to say where one has been written.
 *
 * <p>It asks for the partitions' ends, which is cheap. Under a new leader it asks whether the producer is known. While it is not,
 * no copy has come. Once it is, the batches since the last look tell whether that is because of a copy. A restart that an old broker
 * may have made without an election counts as a new leader.
 */
public final class DuplicateMonitor {
    /** So many copies take about 300 KB, and under 1.5 MB with the longest topic names. */
    public static final int MAX_PER_RECORD = 4_096;

    private static final int MAX_AT_ONCE = 256;

    /** For a topic that is gone, or does not tell its limit. */
    private static final Duration LONGEST_WATCH = Duration.ofDays(1);

    /** Whoever keeps the copies. */
    public interface Holder {
        List<LateCopy> copies();

        /** Whether it wants to be rid of those that a later one covers. */
        default boolean isCrowded() {
            return false;
        }

        void onExpired(List<LateCopy> copies);

        /** It may be told of one more than once. */
        void onRepeat(LateCopy.Repeat repeat);
    }

    private static final class Watched {
        final LateCopy copy;
        final long sinceNanos;

        /** No copy lies before this. Its leader remembers the producer, unless that is {@link #forgotten}. */
        Position clearThrough;

        /** Where the log is known to have ended after it had the records, and under the same leader. */
        OptionalLong settledOffset = OptionalLong.empty();

        long unseenRestarts;
        boolean forgotten;
        boolean busy;
        long lookedNanos;

        Watched(LateCopy copy, long nanos, long unseenRestarts) {
            this.copy = copy;
            this.unseenRestarts = unseenRestarts;
            this.sinceNanos = nanos;
            this.lookedNanos = nanos;
            this.clearThrough = copy.after();
        }

        /** @param end one that was read after the copy was noted, and that none of the original records can lie behind */
        void settleAt(Position end) {
            Position after = copy.after();
            if (settledOffset.isEmpty()
                    && end.topicId().equals(after.topicId())
                    && end.leaderEpoch() == after.leaderEpoch()
                    && end.offset() >= after.offset()) {
                settledOffset = OptionalLong.of(end.offset());
            }
        }

        LateCopy sought() {
            return settledOffset.isPresent() ? copy.alsoInItsEpochFrom(settledOffset.getAsLong()) : copy;
        }

        /** Whether the search for a later copy of the same producer and partition would find this one too, wherever it can still be. */
        boolean isCoveredBy(LateCopy later) {
            Position after = later.after();
            return later.isAheadOf(copy)
                    && after.topicId().equals(clearThrough.topicId())
                    && after.leaderEpoch() <= clearThrough.leaderEpoch()
                    && after.offset() <= clearThrough.offset();
        }

        boolean isSafeUnder(Position end, long restarts) {
            return !forgotten
                    && restarts == unseenRestarts
                    && end.topicId().equals(clearThrough.topicId())
                    && end.leaderEpoch() == clearThrough.leaderEpoch();
        }
    }

    private final Ports ports;
    private final Holder holder;
    private final Map<LateCopy, Watched> watched = new HashMap<>();
    private int looking;

    public DuplicateMonitor(Ports ports, Holder holder) {
        this.ports = ports;
        this.holder = holder;
    }

    public void start(Duration interval) {
        ports.loop().schedule(interval, () -> {
            List<LateCopy> copies = holder.copies();
            watched.keySet().retainAll(new HashSet<>(copies));
            copies.stream()
                    .map(copy -> watched.computeIfAbsent(
                            copy,
                            _ -> new Watched(
                                    copy, ports.loop().nanos(), ports.log().unseenRestarts())))
                    .sorted(Comparator.comparingLong(each -> each.lookedNanos))
                    .collect(Collectors.groupingBy(
                            each -> each.copy.partition().topic(), TreeMap::new, Collectors.toList()))
                    .forEach(this::survey);
            start(interval);
        });
    }

    private void survey(String topic, List<Watched> all) {
        long beganNanos = ports.loop().nanos();
        int partitions = 1
                + all.stream()
                        .mapToInt(each -> each.copy.partition().index())
                        .max()
                        .orElseThrow();
        ports.log()
                .findStampLimit(
                        topic,
                        limit -> ports.log().estimateEnds(topic, partitions, ends -> {
                            Duration wait = limit instanceof Result.Ok<Long>(Long millis)
                                    ? LateBatches.wholeWait(millis)
                                    : LONGEST_WATCH;
                            List<LateCopy> expired = new ArrayList<>();
                            for (Watched each : all) {
                                long ageNanos = beganNanos - each.sinceNanos;
                                boolean isLastLook = ageNanos > wait.toNanos();
                                Optional<Position> safeEnd = endIn(ends, each)
                                        .filter(end -> each.isSafeUnder(
                                                end, ports.log().unseenRestarts()));
                                safeEnd.ifPresent(each::settleAt);
                                safeEnd.ifPresent(end -> each.clearThrough = end);
                                if ((safeEnd.isPresent() && isLastLook) || ageNanos > LONGEST_WATCH.toNanos()) {
                                    expired.add(each.copy);
                                } else if (safeEnd.isEmpty() && !each.busy && looking < MAX_AT_ONCE) {
                                    lookCloser(each, isLastLook);
                                }
                            }
                            if (holder.isCrowded()) {
                                expired.addAll(findCovered(all));
                            }
                            if (!expired.isEmpty()) {
                                holder.onExpired(expired);
                            }
                        }));
    }

    private static List<LateCopy> findCovered(List<Watched> all) {
        Map<Partition, LateCopy> latest = new HashMap<>();
        all.forEach(each -> latest.merge(each.copy.partition(), each.copy, (a, b) -> b.isAheadOf(a) ? b : a));
        return all.stream()
                .filter(each -> each.isCoveredBy(latest.getOrDefault(each.copy.partition(), each.copy)))
                .map(each -> each.copy)
                .toList();
    }

    private static Optional<Position> endIn(Result<List<Position>> ends, Watched each) {
        return ends instanceof Result.Ok<List<Position>>(List<Position> all)
                ? Optional.of(all.get(each.copy.partition().index()))
                : Optional.empty();
    }

    private void lookCloser(Watched each, boolean isLastLook) {
        each.busy = true;
        each.lookedNanos = ports.loop().nanos();
        looking++;
        LateCopy copy = each.sought();
        long restarts = ports.log().unseenRestarts();
        ports.log().traceProducer(copy.partition(), copy.producerId(), Position.END, result -> {
            if (!(result instanceof Result.Ok<ProducerTrace>(ProducerTrace trace))) {
                endLook(each);
            } else if (!trace.remembered()) {
                each.settleAt(trace.end());
                onClear(each, trace, restarts, isLastLook);
            } else {
                ports.log().findRepeats(copy, each.clearThrough, found -> {
                    if (found instanceof Result.Ok<List<LateCopy.Repeat>>(List<LateCopy.Repeat> repeats)) {
                        repeats.forEach(holder::onRepeat);
                        onClear(each, trace, restarts, isLastLook);
                    } else {
                        endLook(each);
                    }
                });
            }
        });
    }

    private void onClear(Watched each, ProducerTrace trace, long restarts, boolean isLastLook) {
        endLook(each);
        each.unseenRestarts = restarts;
        each.clearThrough = trace.end();
        each.forgotten = !trace.remembered();
        if (isLastLook) {
            holder.onExpired(List.of(each.copy));
        }
    }

    private void endLook(Watched each) {
        each.busy = false;
        looking--;
    }
}
