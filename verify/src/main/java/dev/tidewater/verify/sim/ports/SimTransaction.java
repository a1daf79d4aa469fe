package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/** Another producer's transaction in one partition. Reads stop at its first record until it ends, with a marker. */
public final class SimTransaction {
    private final World world;
    private final SimPartition partition;
    private final List<Long> offsets = new ArrayList<>();

    public SimTransaction(World world, SimPartition partition) {
        this.world = world;
        this.partition = partition;
    }

    public void send(Entry entry) {
        if (offsets.isEmpty()) {
            partition.hidden().open(partition.writtenEnd());
        }
        offsets.add(partition.produce(List.of(entry), world.timeline().wallMillis(), 0));
    }

    public void abort() {
        world.coverage().reached(Situation.TRANSACTION_ABORTED);
        offsets.forEach(partition.hidden()::remove);
        commit();
    }

    public void commit() {
        partition.hidden().close(offsets.getFirst());
        partition.produce(List.of(), world.timeline().wallMillis(), 1);
    }
}
