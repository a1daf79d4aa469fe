package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.FencedAppender;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A writer has been silent for so long that it must look for its last record, and somebody else has appended meanwhile. */
class SilentWriterTest {
    private static final Partition JOURNAL = new Partition("journal", 0);
    private static final JournalRecord OWN = new JournalRecord.Probe();
    private static final JournalRecord OWN_FENCE = new JournalRecord.Fence(new Term(2));
    private static final JournalRecord OLD_FENCE = new JournalRecord.Fence(new Term(1));

    private final World world = World.create(new Dice(1));
    private final SimKafka kafka = new SimKafka(world, 0);
    private final SimLoop loop = new SimLoop(world, "writer");
    private final Log log = new SimLog(world, kafka, loop, SECONDS);
    private final List<String> events = new ArrayList<>();
    private final Ports ports = LogTap.around(
            new Ports(loop, log, null, null, null, null, world.dice().generator(), _ -> {}),
            (method, _) -> !method.equals("read") || events.add("read"));
    private final FencedAppender<JournalRecord> writer = new FencedAppender<>(
            ports, JOURNAL, JournalRecord.FORMAT, 0, OWN_FENCE::equals, () -> events.add("fenced"));

    @Test
    void oneReadFindsItsLastRecordAndCoversTheGap() {
        appendAround(OLD_FENCE);

        assertThat(events).containsExactly("counted at 0", "read", "counted at 2");
    }

    @Test
    void itsFenceInTheGapStopsIt() {
        appendAround(OWN_FENCE);

        assertThat(events).endsWith("fenced").doesNotContain("counted at 2");
    }

    private void appendAround(JournalRecord other) {
        kafka.grow(JOURNAL.topic(), 1);
        writer.findLastAfter(Duration.ofSeconds(1), OWN::equals);
        appendOwn();
        Entry entry = new Entry(null, JournalRecord.FORMAT.encode(other), List.of());
        kafka.partitions(JOURNAL.topic())
                .getFirst()
                .produce(List.of(entry), world.timeline().wallMillis(), 0);
        appendOwn();
    }

    private void appendOwn() {
        writer.append(JournalRecord.FORMAT.encode(OWN), offset -> events.add("counted at " + offset));
        world.timeline().runFor(5 * SECONDS);
    }
}
