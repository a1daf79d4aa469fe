package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Gaps;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Records.Flaw;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Stops a table at a gap that may have held a tombstone, since it would keep that row for ever. Compaction leaves each key's latest
 * record, but a tombstone only for {@code delete.retention.ms}. So a gap is harmless if its records were appended since then, by every value
 * that the setting has had meanwhile.
 */
final class TombstoneGuard {
    private final Ports ports;
    private final Map<String, Result<Long>> retentionMillis = new HashMap<>();

    TombstoneGuard(Ports ports) {
        this.ports = ports;
    }

    /** Reads the topic's setting afresh if a read has a gap, since the leader may not have seen it fall yet. */
    void prepareFor(Partition source, Result<Records> read, Runnable then) {
        if (read instanceof Result.Ok<Records>(Records records)
                && records.flaws().stream().anyMatch(Flaw::isRemoval)) {
            ports.log().findTombstoneRetention(source.topic(), result -> {
                retentionMillis.put(source.topic(), result);
                then.run();
            });
        } else {
            then.run();
        }
    }

    /** Even for a table that blocks at every gap, since an upgrade may have it accept compaction. */
    void beginNewRanges(List<InputQueue> queues, InputState input, int partition, long endOffset) {
        long nowMillis = Math.min(ports.loop().wallMillis(), ports.log().nowMillis());
        queues.forEach(queue ->
                queue.appendTimes().ifPresent(times -> times.beginIfNew(input, partition, endOffset, nowMillis)));
    }

    /** @param queues the partition's, of which any may take the read */
    Result<Records> stopAtOldGap(
            JobTopology layout, int partition, long offset, List<InputQueue> queues, Result<Records> read) {

        int servingEpoch =
                read instanceof Result.Ok<Records>(Records records) ? records.servingEpoch() : Records.NO_EPOCH;
        return Gaps.stopAtObjection(offset, read, flaw -> {
            List<InputQueue> takers = queues.stream()
                    .filter(queue -> queue.readOffset() >= offset && queue.readOffset() < flaw.until())
                    .toList();
            return flaw.isRemoval() && !takers.isEmpty()
                    ? objectTo(flaw, servingEpoch, layout, partition, takers)
                    : Optional.empty();
        });
    }

    private Optional<Result<Records>> objectTo(
            Flaw gap, int servingEpoch, JobTopology layout, int partition, List<InputQueue> takers) {
        Partition source = layout.source(partition);
        JobTopology.Input input = layout.inputs().get(layout.stageOf(partition));
        InputPast past = input.state().past();
        if (past.acceptedGaps()
                .filter(gaps -> gaps.include(source.index(), gap.until()))
                .isPresent()) {
            return Optional.empty();
        }
        Result<Long> retention = retentionMillis.get(source.topic());
        if (!takers.stream().allMatch(InputQueue::hasStarted)) {
            return Optional.of(Result.failed(Result.Fault.UNAVAILABLE, "a range of that partition has yet to start"));
        }
        if (!(retention instanceof Result.Ok<Long>(Long keptMillis))) {
            String why = retention instanceof Result.Failed<Long> failed ? ": " + failed.detail() : "";
            return Optional.of(Result.failed(
                    Result.Fault.UNAVAILABLE,
                    "compaction has removed records there, and the topic's delete.retention.ms is not known" + why));
        }
        long neededSinceMillis = takers.stream()
                .flatMap(queue -> queue.appendTimes().stream())
                .mapToLong(times -> times.neededSince(gap, servingEpoch, input.state(), source.index()))
                .min()
                .orElseThrow();
        long sinceMillis = Math.max(
                neededSinceMillis,
                past.acceptedGaps().map(InputPast.AcceptedGaps::askedMillis).orElse(0L));
        long nowMillis = Math.max(ports.loop().wallMillis(), ports.log().nowMillis());
        if (!past.retentionSeenAs(keptMillis, nowMillis).mayHaveExpired(sinceMillis, nowMillis)) {
            return Optional.empty();
        }
        String wayOn = layout.has(Feature.TABLE_RECORDS)
                ? "run '" + InputProblems.reset(input.stage(), Remedy.ResetInput.PAST_GAPS) + "'"
                : "set delete.retention.ms=" + enoughFor(nowMillis - sinceMillis) + " until the job has caught up";
        return Optional.of(Result.failed(
                Result.Fault.COMPACTED,
                ("compaction has removed offsets %d to %d of %s before they were read, and they may have outlived the"
                                + " delete.retention.ms that the topic had then, so a table may have missed a deletion and would keep that row."
                                + " To pass all such gaps, send the tombstones of deleted rows again, and then %s")
                        .formatted(gap.from(), gap.until() - 1, source, wayOn)));
    }

    /** In whole years, so that the advice stays the same from one report to the next. */
    private static long enoughFor(long ageMillis) {
        long yearMillis = 365L * 86_400_000;
        return (ageMillis / yearMillis + 2) * yearMillis;
    }
}
