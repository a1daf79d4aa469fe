package dev.tidewater.engine.port;

import java.util.function.Consumer;

/**
 * Stops a reader once Kafka has lost records from before the end that a {@link BoundedLog} gives a partition. It would otherwise wait for them in
 * silence, or take what was written later at their offsets.
 *
 * @param log has no end
 * @param leaderEpoch no record before the end had a later one when the end was chosen
 */
record LostEnd(Log log, Partition partition, long end, int leaderEpoch) {
    /** @param read as the log without an end has answered it, from an offset before the end */
    void stopAtLoss(long offset, Result<Records> read, Consumer<Result<Records>> then) {
        if (!(read instanceof Result.Ok<Records>(Records records))) {
            then.accept(read);
        } else if (records.leaderEpoch() > leaderEpoch && records.count() > 0 && records.offsets()[0] < end) {
            then.accept(failureFrom(records.offsets()[0]));
        } else if (records.nextOffset() == offset && records.endOffset() <= offset) {
            // One broker's word may be out of date.
            log.confirmEnd(
                    partition,
                    confirmed -> then.accept(
                            confirmed instanceof Result.Ok<Long>(Long logEnd) && logEnd < end
                                    ? failureFrom(logEnd)
                                    : read));
        } else {
            then.accept(read);
        }
    }

    private Result<Records> failureFrom(long offset) {
        return Result.failed(
                Result.Fault.REFUSED,
                ("Kafka has lost offsets %d to %d of %s, which --until includes, as after an unclean leader election."
                                + " Nothing is read in their place, so create the job anew")
                        .formatted(offset, end - 1, partition));
    }
}
