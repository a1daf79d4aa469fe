package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/**
 * P2: a key's events apply in log order, and their results come out in that order, in the partition of their own key.
 * Events that were swapped inside the engine also change the digest, which {@link ExactlyOnceChecker} compares.
 */
public final class OrderChecker {
    private record Stream(Partition partition, String inputKey) {}

    private final int outputPartitions;
    private final Map<Stream, Integer> lastCounts = new HashMap<>();

    public OrderChecker(int outputPartitions) {
        this.outputPartitions = outputPartitions;
    }

    public void check(Partition partition, LedgerResult result) {
        switch (result) {
            case LedgerResult.Total(String key, Line line) -> check(partition, key, line);
            case LedgerResult.BookEntry(String book, Line line) -> check(partition, book, line);
            case LedgerResult.DeadLetter _ -> {}
        }
    }

    private void check(Partition partition, String outputKey, Line line) {
        byte[] key = Codecs.STRING.encode(outputKey);
        if (Keys.partition(Partitioner.MURMUR2, key, 0, key.length, outputPartitions) != partition.index()) {
            throw new Violation("P2", "a record for " + outputKey + " went to the wrong partition, " + partition);
        }
        Integer last = lastCounts.put(new Stream(partition, line.key()), line.count());
        if (last != null && last >= line.count()) {
            throw new Violation("P2", partition + " has " + line + " after the result of that key's event " + last);
        }
    }
}
