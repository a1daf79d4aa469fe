package dev.tidewater.engine.port;

/**
 * A job's own topics have no transactions, so every offset has a record. A gap means that Kafka has removed one, as
 * compaction does, and no reader may step over it.
 */
public final class Gaps {
    private Gaps() {}

    /** Cuts the answer to a read short at its first gap, or fails it if that is where the read began. */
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
            return Result.ok(records.first(whole));
        }
        long next = records.count() > 0 ? records.offsets()[0] : records.nextOffset();
        return Result.failed(
                Result.Fault.COMPACTED,
                "Kafka has removed offsets %d to %d of %s, as compaction does; set cleanup.policy=delete on that topic"
                        .formatted(offset, next - 1, partition));
    }
}
