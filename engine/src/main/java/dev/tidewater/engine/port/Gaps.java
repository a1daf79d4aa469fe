package dev.tidewater.engine.port;

import dev.tidewater.engine.port.Records.Flaw;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Keeps a reader from stepping over offsets that have lost their records, or that hold a stranger's. */
public final class Gaps {
    /** Follows the advice to accept compaction, and says what that would give up. */
    public static final String WHO_NEEDS_EVERY_RECORD =
            "A table does not say that by itself if it feeds joinAsOf or changes(), which would lack a row's older versions,"
                    + " or erasedBy, which would miss the erasure of a key whose tombstone has been removed";

    private Gaps() {}

    /**
     * Cuts the answer to a read short at its first gap, or fails it if that is where the read began. It is for a job's own
     * topics, which have no transactions, so that every offset has a record.
     */
    public static Result<Records> stopAtFirst(Partition partition, long offset, Result<Records> read) {
        if (!(read instanceof Result.Ok<Records>(Records records))
                || records.nextOffset() == offset + records.count()) {
            return read;
        }
        int whole = 0;
        while (whole < records.count() && records.offsets()[whole] == offset + whole) {
            whole++;
        }
        if (whole > 0) {
            return Result.ok(records.before(offset + whole));
        }
        long next = records.count() > 0 ? records.offsets()[0] : records.nextOffset();
        return Result.failed(
                Result.Fault.COMPACTED,
                "Kafka has removed offsets %d to %d of %s, as compaction does; set cleanup.policy=delete on that topic"
                        .formatted(offset, next - 1, partition));
    }

    /** The same for a user's topic, where only what compaction has removed is a gap, and only from an offset on. */
    public static Result<Records> stopAtRemoved(
            Partition partition, long offset, long countsFrom, Result<Records> read) {
        return stopAt(
                flaw -> flaw.kind() == Flaw.Kind.REMOVED && flaw.until() > countsFrom,
                offset,
                read,
                flaw -> Result.failed(
                        Result.Fault.COMPACTED,
                        ("compaction has removed offsets %d to %d of %s before they were read; set cleanup.policy=delete on"
                                        + " that topic, or have the stage say acceptingCompaction() if each key's latest record is enough. %s")
                                .formatted(flaw.from(), flaw.until() - 1, partition, WHO_NEEDS_EVERY_RECORD)));
    }

    /** The same for a stage that relies on each key's latest record, and passes over those from a time on. */
    public static Result<Records> stopAtRowsThatAnEndHides(Partition partition, long offset, Result<Records> read) {
        return stopAt(
                Flaw::isRemoval,
                offset,
                read,
                flaw -> Result.failed(
                        Result.Fault.COMPACTED,
                        ("compaction has removed offsets %d to %d of %s, and may have done so for records from the time of --until on,"
                                        + " so their keys would be missing. Create the job anew with --until latest and no time")
                                .formatted(flaw.from(), flaw.until() - 1, partition)));
    }

    /** The same at the first flaw for which there is a failure. */
    public static Result<Records> stopAtObjection(
            long offset, Result<Records> read, Function<Flaw, Optional<Result<Records>>> objection) {
        return stopAt(
                flaw -> objection.apply(flaw).isPresent(),
                offset,
                read,
                flaw -> objection.apply(flaw).orElseThrow());
    }

    /** The same at a record between stages that the job cannot have written. */
    public static Result<Records> stopAtForeign(Partition partition, long offset, int ownTag, Result<Records> read) {
        return stopAt(
                flaw -> flaw.kind() == Flaw.Kind.NOT_PUBLISHED
                        || (flaw.kind() == Flaw.Kind.PUBLISHED
                                && ownTag != ProducerTags.NONE
                                && flaw.producerTag() != ownTag),
                offset,
                read,
                flaw -> Result.failed(
                        Result.Fault.FOREIGN,
                        "offsets %d to %d of %s were not written by this job; stop the client that wrote them"
                                .formatted(flaw.from(), flaw.until() - 1, partition)));
    }

    /** An answer that passes loses its flaws, whose memory no budget counts. */
    private static Result<Records> stopAt(
            Predicate<Flaw> matters, long offset, Result<Records> read, Function<Flaw, Result<Records>> failure) {
        if (!(read instanceof Result.Ok<Records>(Records records))
                || records.flaws().isEmpty()) {
            return read;
        }
        for (Flaw flaw : records.flaws()) {
            if (matters.test(flaw)) {
                return flaw.from() > offset ? Result.ok(records.before(flaw.from())) : failure.apply(flaw);
            }
        }
        return Result.ok(records.withFlaws(List.of()));
    }
}
