package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A publisher that makes no other appends is away for longer than a broker remembers it, and wakes with a wrong clock. */
class WakingTest {
    private static final Partition OUTPUT = new Partition("output", 0);
    private static final Partition JOURNAL = new Partition("journal", 0);
    private static final long ABSENCE_NANOS = SimPartition.PRODUCER_EXPIRY_MILLIS * Timeline.MILLIS + 10 * SECONDS;

    @ParameterizedTest
    @ValueSource(longs = {0, 7_200_000, -5_000, -48_000, -7_200_000})
    void anOutputIsPublishedOnceWhateverTheTimeOfDay(long skewMillis) {
        for (int seed = 0; seed < 300; seed++) {
            assertThat(copies(seed, true, skewMillis))
                    .as("suspended, seed %d", seed)
                    .isOne();
            assertThat(copies(seed, false, skewMillis))
                    .as("paused, seed %d", seed)
                    .isOne();
        }
    }

    @Test
    void whatASearchFoundBeforeAPauseIsNoReasonToSendAfterIt() {
        for (long pauseAfterMicros = 0; pauseAfterMicros < 3_000; pauseAfterMicros += 50) {
            World world = World.create(new Dice(1));
            SimKafka kafka = new SimKafka(world, 0);
            kafka.grow(OUTPUT.topic(), 1);
            kafka.grow(JOURNAL.topic(), 1);
            List<Partition> written = new ArrayList<>();
            kafka.observe((partition, _, _) -> written.add(partition));
            SimLoop loop = new SimLoop(world, "publisher");
            SimLog log = new SimLog(world, kafka, loop, SECONDS);
            log.append(JOURNAL, new byte[1], _ -> {});
            world.timeline().runFor(SECONDS);
            Position floor = new Position(kafka.idOf(OUTPUT.topic()), 0, 0);
            Ports ports =
                    new Ports(loop, log, null, null, null, null, world.dice().generator(), _ -> {});
            Publisher.ofFencedTerm(ports, JOURNAL, 1, Runnable::run).add(commitOfOneOutput(floor));

            world.timeline().runFor(pauseAfterMicros * 1_000);
            Runnable wake = loop.pause();
            world.timeline().runFor(15 * SECONDS);
            kafka.recreate(OUTPUT.topic(), 1);
            written.clear();
            wake.run();
            world.timeline().runFor(5 * SECONDS);

            assertThat(written).as("paused after %d us", pauseAfterMicros).doesNotContain(OUTPUT);
        }
    }

    private static int copies(int seed, boolean suspended, long skewMillis) {
        World world = World.create(new Dice(seed));
        SimKafka kafka = new SimKafka(world, 0);
        kafka.grow(OUTPUT.topic(), 1);
        kafka.grow(JOURNAL.topic(), 1);
        List<Partition> written = new ArrayList<>();
        kafka.observe((partition, _, _) -> written.add(partition));
        SimLoop loop = new SimLoop(world, "publisher");
        SimLog log = new SimLog(world, kafka, loop, SECONDS);
        log.append(JOURNAL, new byte[1], _ -> {});
        world.timeline().runFor(SECONDS);
        Commit commit = commitOfOneOutput(Position.BEGINNING);

        Runnable wake = suspended ? loop.suspend() : loop.pause();
        world.timeline().runFor(ABSENCE_NANOS);
        loop.setWallSkewMillis(skewMillis);
        wake.run();

        world.weather().raise(Mishap.ANSWER_LOST, 0.2);
        Ports ports = new Ports(loop, log, null, null, null, null, world.dice().generator(), _ -> {});
        Publisher.ofFencedTerm(ports, JOURNAL, 1, Runnable::run).add(commit);
        world.timeline().runFor(30 * SECONDS);
        return (int) written.stream().filter(OUTPUT::equals).count();
    }

    private static Commit commitOfOneOutput(Position floor) {
        ByteWriter records = new ByteWriter(64);
        OutputRecords.write(records, new byte[0], Codecs.LONG.encode(1L));
        OutputBatch batch = new OutputBatch(OUTPUT, 0, 1, records.toArray(), floor);
        return new Commit(new Term(1), 1, 0, Optional.empty(), List.of(), List.of(batch), List.of());
    }
}
