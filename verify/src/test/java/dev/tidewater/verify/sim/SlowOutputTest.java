package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.AbsenceProof;
import dev.tidewater.engine.journal.output.OutputTopic;
import dev.tidewater.engine.journal.output.OutputWatch;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One commit's outputs need many batches, behind a slow follower. Later commits add nothing to that partition. */
class SlowOutputTest {
    private static final Partition OUTPUT = new Partition("output", 0);
    private static final Partition JOURNAL = new Partition("journal", 0);
    private static final int RECORDS = 3_000;
    private static final int LIMIT = 2_500;
    private static final int RECORD_BYTES = 100;
    private static final long ANSWER_SECONDS = 4;

    private final World world = World.create(new Dice(1));
    private final SimKafka kafka = new SimKafka(world, 0);
    private final SimLoop loop = new SimLoop(world, "worker");
    private final List<CoverageMark> seen = new ArrayList<>();
    private final Ports ports = new Ports(
            loop,
            new SimLog(world, kafka, loop, SECONDS),
            null,
            null,
            null,
            null,
            world.dice().generator(),
            seen::add);
    private final List<Runnable> fenceChecks = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {2, 7})
    void aPartitionGetsFullBatchesWithNoSearchBetweenThem(int commitSeconds) {
        kafka.grow(OUTPUT.topic(), 1);
        kafka.grow(JOURNAL.topic(), 1);
        kafka.setMaxMessageBytes(OUTPUT.topic(), LIMIT);
        world.weather().slowness().delayFollowers(ANSWER_SECONDS * SECONDS);
        OutputWatch watch =
                OutputWatch.start(ports, List.of(new OutputTopic(OUTPUT.topic(), 1)), Duration.ofSeconds(10), () -> {});
        Publisher publisher = Publisher.ofOwnTerm(ports, JOURNAL, 1, watch, fenceChecks::add, () -> {});
        for (int i = 0; i < 3; i++) {
            ports.log().append(JOURNAL, new byte[1], _ -> {});
            world.timeline().runFor(10 * SECONDS);
        }

        publisher.wasUnfencedAt(AbsenceProof.now(ports));
        publisher.add(commit());
        commitEvery(commitSeconds, publisher);
        world.timeline().runFor(120 * SECONDS + 500 * MILLIS);

        // A batch may wait for a commit that is slower than it. In the simulator records shrink to a third.
        long batches = 120 / Math.max(ANSWER_SECONDS, commitSeconds) - 2;
        long recordsInABatch = 3 * LIMIT / RECORD_BYTES * 85 / 100;
        assertThat(seen).doesNotContain(CoverageMark.OUTPUT_SOUGHT_AFTER_A_LONG_WAIT);
        assertThat(kafka.partitions(OUTPUT.topic()).getFirst().extent().end()).isGreaterThan(batches * recordsInABatch);
    }

    private void commitEvery(int seconds, Publisher publisher) {
        AbsenceProof sent = AbsenceProof.now(ports);
        List<Runnable> passing = List.copyOf(fenceChecks);
        fenceChecks.clear();
        loop.schedule(seconds * SECONDS, () -> {
            publisher.wasUnfencedAt(sent);
            passing.forEach(Runnable::run);
            commitEvery(seconds, publisher);
        });
    }

    private static Commit commit() {
        ByteWriter records = new ByteWriter(256);
        for (int i = 0; i < RECORDS; i++) {
            OutputRecords.write(records, new byte[0], new byte[RECORD_BYTES - 5]);
        }
        OutputBatch batch = new OutputBatch(OUTPUT, 0, RECORDS, records.toArray(), Position.BEGINNING);
        return new Commit(new Term(1), 1, 0, Optional.empty(), List.of(), List.of(batch), List.of());
    }
}
