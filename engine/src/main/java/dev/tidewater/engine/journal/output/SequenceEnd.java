package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.Field;
import java.util.function.Consumer;

/**
 * Where a fenced term's records for one partition end, by its journal. Only commits that counted are published, so a partition
 * that has more shows that the journal has lost some.
 *
 * @param floor any later record of the term's lies after this
 */
public record SequenceEnd(
        @Field(1) Partition partition,
        @Field(2) long producerId,
        @Field(3) long sequence,
        @Field(4) Position floor) {
    /** A fence may fail for want of a transaction coordinator, which must not hold up a failover for good. */
    private static final int FENCE_TRIES = 3;

    /**
     * Answers with how many more records the partition has.
     *
     * @param readsRecords whether to read from the floor if the broker does not know the producer, which can take long
     */
    public void findExcess(Log log, boolean readsRecords, Consumer<Result<Integer>> then) {
        Position from = readsRecords && !floor.equals(Position.BEGINNING) ? floor : Position.END;
        log.traceProducer(
                partition, producerId, from, result -> then.accept(result.map(trace -> excessIn(trace, log))));
    }

    /**
     * The same, with no records read, after it has had the leader refuse any more if it can. The partition must have all the records up
     * to this end, since a batch that begins before it is not refused.
     */
    public void fenceAndFindExcess(Log log, Consumer<Result<Integer>> then) {
        fenceAndFindExcess(log, FENCE_TRIES, then);
    }

    private void fenceAndFindExcess(Log log, int tries, Consumer<Result<Integer>> then) {
        int next = (int) (log.firstSequence() + sequence) & Integer.MAX_VALUE;
        log.fenceProducer(
                partition,
                producerId,
                next,
                fenced -> findExcess(log, false, excess -> {
                    if (fenced instanceof Result.Failed && excess instanceof Result.Ok && tries > 1) {
                        fenceAndFindExcess(log, tries - 1, then);
                    } else {
                        then.accept(excess);
                    }
                }));
    }

    private int excessIn(ProducerTrace trace, Log log) {
        if (trace.lastSequence().isEmpty()) {
            return 0;
        }
        // Sequences have 31 bits, so this extends the sign of their difference.
        int ahead = (trace.lastSequence().getAsInt() + 1 - (int) (log.firstSequence() + sequence)) << 1 >> 1;
        return Math.max(0, ahead);
    }
}
