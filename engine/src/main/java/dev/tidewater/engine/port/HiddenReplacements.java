package dev.tidewater.engine.port;

import dev.tidewater.engine.port.Records.Flaw;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Stops a table at a gap whose rows may have been replaced behind the end that a {@link BoundedLog} gives it. A table passes gaps because the
 * record that replaced a removed one is still to come. If the end hides that record, the row is lost, and a gap does not say whose it was.
 *
 * <p>So a gap is passed only if compaction cannot have seen anything behind the end: nothing is there, or the first record there is younger than
 * {@code min.compaction.lag.ms}. Kafka's cleaner stops before the first segment that has such a record.
 *
 * @param log has no end
 * @param lagMillis a compaction lag that the topic had before any record came behind the end
 */
record HiddenReplacements(Log log, Loop loop, Partition partition, long end, long lagMillis) {
    private static final int READ_BYTES = 4 << 10;

    /** @param read as the log without an end has answered it */
    void stopAtGap(long offset, Result<Records> read, Consumer<Result<Records>> then) {
        if (!(read instanceof Result.Ok<Records>(Records records))
                || records.endOffset() <= end
                || records.flaws().stream().noneMatch(this::isGap)) {
            then.accept(read);
            return;
        }
        isSparedFrom(
                end,
                READ_BYTES,
                records.endOffset(),
                isSpared -> then.accept(
                        isSpared.equals(Result.ok(true))
                                ? read
                                : Gaps.stopAtObjection(
                                        offset,
                                        read,
                                        flaw -> Optional.of(flaw)
                                                .filter(this::isGap)
                                                .map(gap -> failureAt(gap, isSpared)))));
    }

    private boolean isGap(Flaw flaw) {
        return flaw.isRemoval() && flaw.from() < end;
    }

    /** Whether compaction has yet to see the first record from an offset on. */
    private void isSparedFrom(long offset, int maxBytes, long logEnd, Consumer<Result<Boolean>> then) {
        log.read(partition, offset, maxBytes, read -> {
            if (!(read instanceof Result.Ok<Records>(Records records))) {
                then.accept(read.map(_ -> false));
            } else if (records.flaws().stream().anyMatch(Flaw::isRemoval)) {
                then.accept(Result.ok(false));
            } else if (records.count() > 0) {
                isYoung(records.timestamps()[0], then);
            } else if (records.nextOffset() >= logEnd) {
                then.accept(Result.ok(true));
            } else if (records.nextOffset() > offset || records.nextRecordBytes() > maxBytes) {
                isSparedFrom(records.nextOffset(), Math.max(maxBytes, records.nextRecordBytes()), logEnd, then);
            } else {
                then.accept(Result.failed(Result.Fault.UNAVAILABLE, "the broker lacks offset " + offset));
            }
        });
    }

    private void isYoung(long stampMillis, Consumer<Result<Boolean>> then) {
        if (lagMillis == 0) {
            then.accept(Result.ok(false));
            return;
        }
        log.findCompactionLag(
                partition.topic(),
                result -> then.accept(result.map(presentMillis -> {
                    long ageMillis = Math.max(loop.wallMillis(), log.nowMillis()) - stampMillis;
                    return Math.max(0, ageMillis) < Math.min(lagMillis, presentMillis);
                })));
    }

    private Result<Records> failureAt(Flaw gap, Result<Boolean> isSpared) {
        if (isSpared instanceof Result.Failed<Boolean> failed) {
            return Result.failed(
                    Result.Fault.UNAVAILABLE,
                    "compaction has removed records there, and what follows the job's end is not known: "
                            + failed.detail());
        }
        return Result.failed(
                Result.Fault.COMPACTED,
                ("compaction has removed offsets %d to %d of %s, and may have done so for records from offset %d on,"
                                + " where --until ends that topic, so the table would lack their rows. Set the topic's"
                                + " min.compaction.lag.ms above the time that the job takes, and then create the job anew,"
                                + " with no offsets for that topic")
                        .formatted(gap.from(), Math.min(gap.until(), end) - 1, partition, end));
    }
}
