package dev.tidewater.engine.commit;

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

    private int excessIn(ProducerTrace trace, Log log) {
        if (trace.lastSequence().isEmpty()) {
            return 0;
        }
        // Sequences have 31 bits, so this extends the sign of their difference.
        int ahead = (trace.lastSequence().getAsInt() + 1 - (int) (log.firstSequence() + sequence)) << 1 >> 1;
        return Math.max(0, ahead);
    }
}
