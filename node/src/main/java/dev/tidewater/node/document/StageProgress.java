package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * How far one stage has come, worked out from its ranges.
 *
 * @param firstPartition the number that the job's ranges give to partition 0 of the topic
 * @param addedPartitions those that the topic has gained since the job began, which have no ranges of their own
 * @param readFactor up to how many times as often its records are fetched for that, if that is more than once
 * @param allowsOldCounts present while events wait for their keys' old partitions, since a producer may still send there
 * @param lag the records from each partition's slowest range to its end, or -1 if that is not known
 * @param watermark the lowest of its ranges'; empty without event time, and until every range has one
 * @param watermarkLagMillis how far that is behind the time of day; negative if it is in the future
 * @param lateEvents those that the job's workers have sent to its topic for late events, in their present terms
 * @param waitsFor empty without event time
 */
public record StageProgress(
        String name,
        String topic,
        int firstPartition,
        int partitions,
        Optional<Integer> addedPartitions,
        Optional<Integer> readFactor,
        Optional<Boolean> allowsOldCounts,
        long eventsPerSecond,
        long lag,
        Optional<Long> watermark,
        Optional<Long> watermarkLagMillis,
        long lateEvents,
        Optional<Laggard> waitsFor) {

    private static final Comparator<RangeStatus> EARLIEST_FIRST =
            Comparator.comparingLong(StageProgress::timeOf).thenComparing(RangeStatus::range);

    /**
     * The range that must move on before a watermark can, which may be of an earlier stage.
     *
     * @param partition as Kafka numbers it
     */
    public record Laggard(String range, String stage, String topic, int partition) {}

    public static List<StageProgress> of(JobStatus status, long nowMillis) {
        Map<String, StageProgress> stages = new LinkedHashMap<>();
        for (JobStatus.Stage stage : status.stages()) {
            List<RangeStatus> ranges = status.ranges().stream()
                    .filter(range -> stage.has(range.range()))
                    .toList();
            List<StageProgress> senders = stage.senders().stream()
                    .map(stages::get)
                    .filter(Objects::nonNull)
                    .toList();
            long late = status.workers().stream()
                    .mapToLong(worker -> worker.counters().lateIn(stage.name()))
                    .sum();
            stages.put(stage.name(), of(stage, ranges, senders, late, nowMillis));
        }
        return List.copyOf(stages.values());
    }

    private static StageProgress of(
            JobStatus.Stage stage, List<RangeStatus> ranges, List<StageProgress> senders, long late, long nowMillis) {
        Optional<RangeStatus> earliest =
                ranges.stream().filter(_ -> stage.eventTime()).min(EARLIEST_FIRST);
        Optional<Long> watermark = earliest.flatMap(RangeStatus::watermark);
        return new StageProgress(
                stage.name(),
                stage.topic(),
                stage.ids().idOf(0),
                stage.partitions(),
                Optional.of(stage.addedPartitions()).filter(added -> added > 0),
                Optional.of(stage.readFactor()).filter(factor -> factor > 1),
                Optional.of(true).filter(_ -> stage.allowsOldCounts()),
                ranges.stream().mapToLong(RangeStatus::eventsPerSecond).sum(),
                RangeStatus.lagOf(ranges, stage::firstInLogOf),
                watermark,
                watermark.map(millis -> nowMillis - millis),
                late,
                earliest.flatMap(range -> laggard(stage, range, senders)));
    }

    /** A range is to blame only if its senders are ahead of it and it has not done all that they gave it. */
    private static Optional<Laggard> laggard(JobStatus.Stage stage, RangeStatus range, List<StageProgress> senders) {
        boolean isBusy = range.lag() > 0 || range.problem().isPresent() || range.phase() == RangeStatus.Phase.WAITING;
        int partition = stage.indexOf(range.range());
        return senders.stream()
                .min(Comparator.comparingLong(StageProgress::time))
                .filter(slowest -> !isBusy || slowest.time() <= timeOf(range))
                .flatMap(StageProgress::waitsFor)
                .or(() -> Optional.of(new Laggard(range.range().toString(), stage.name(), stage.topic(), partition)));
    }

    private long time() {
        return watermark.orElse(Long.MIN_VALUE);
    }

    private static long timeOf(RangeStatus range) {
        return range.watermark().orElse(Long.MIN_VALUE);
    }
}
