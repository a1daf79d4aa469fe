package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ControlLogInPartsTest extends StagedJob {
    /** A deposed leader's sign of life. */
    private static final Entry LATE =
            new Entry(null, ControlRecord.FORMAT.encode(new ControlRecord.Batch(-5, 1, List.of())), List.of());

    /** Where the records start that have had a late batch among their parts. */
    private final Set<Long> disturbed = new HashSet<>();

    private boolean isDisturbing;

    @Test
    void aLogThatStartsWithOtherRecordsAmongThePartsOfItsRestatementHasTheWholeJob() {
        cluster.tap((_, ports) -> LogTap.around(ports, this::passes));
        startAndServeEveryKey();
        cluster.kafka().setMaxMessageBytes(Cluster.TOPICS.control(), 600);
        isDisturbing = true;
        world.timeline().runFor(70 * SECONDS);
        isDisturbing = false;
        assertThat(disturbed).contains(log().extent().start());

        cluster.machines().forEach(Machine::losePower);
        cluster.machines().forEach(cluster::boot);

        serveEveryKey();
    }

    /** The first copy of each record's second part is lost, and the late batch lands before the next. */
    private boolean passes(String method, Object[] arguments) {
        if (isDisturbing
                && method.equals("append")
                && ((Partition) arguments[0]).topic().equals(Cluster.TOPICS.control())
                && ControlRecord.FORMAT.decode((byte[]) arguments[1]) instanceof ControlRecord.Part part
                && ((byte[]) arguments[1]).length <= 600
                && part.piece().index() == 1
                && disturbed.add(part.piece().from())) {
            world.timeline().after(300 * MILLIS, () -> log().writeStray(LATE));
            return false;
        }
        return true;
    }

    private SimPartition log() {
        return cluster.kafka().partitions(Cluster.TOPICS.control()).getFirst();
    }
}
