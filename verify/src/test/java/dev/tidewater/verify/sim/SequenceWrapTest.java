package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.AbsenceProof;
import dev.tidewater.engine.journal.output.OutputWatch;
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
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** No simulated term lives for 2^31 outputs, so this starts the journal's own count just short of them. */
class SequenceWrapTest {
    private static final Partition OUTPUT = new Partition("output", 0);
    private static final Partition JOURNAL = new Partition("journal", 0);
    private static final long FIRST_SEQUENCE = (1L << 31) - 20;
    private static final int COMMITS = 15;
    private static final int RECORDS_PER_COMMIT = 3;

    @Test
    void aZombieAndItsFinisherPublishEachRecordOnceAcrossTheWrap() {
        for (int seed = 0; seed < 300; seed++) {
            assertThat(race(World.create(new Dice(seed))))
                    .as("seed %d", seed)
                    .isEqualTo(LongStream.range(0, COMMITS * RECORDS_PER_COMMIT)
                            .mapToObj(n -> FIRST_SEQUENCE + n)
                            .toList());
        }
    }

    private static List<Long> race(World world) {
        List<Long> published = new ArrayList<>();
        SimKafka kafka = new SimKafka(world, 0);
        kafka.grow(OUTPUT.topic(), 1);
        kafka.observe((_, _, entry) -> published.add(Codecs.LONG.decode(entry.value(), 0, Long.BYTES)));
        world.weather().raise(Mishap.REQUEST_LATE, 0.1);
        world.weather().raise(Mishap.ANSWER_LOST, 0.1);

        Ports zombiePorts = ports(world, kafka);
        Publisher zombie =
                Publisher.ofOwnTerm(zombiePorts, JOURNAL, 1, new OutputWatch(zombiePorts), Runnable::run, () -> {});
        Publisher finisher = Publisher.ofFencedTerm(ports(world, kafka), JOURNAL, 1, Runnable::run);
        List<Commit> commits = new ArrayList<>();
        for (int number = 0; number < COMMITS; number++) {
            commits.add(commit(number));
            zombie.wasUnfencedAt(AbsenceProof.now(zombiePorts));
            zombie.add(commits.getLast());
            world.timeline().runFor(10 * Timeline.MILLIS);
        }
        commits.forEach(finisher::add);
        world.timeline().runFor(60 * Timeline.SECONDS);

        assertThat(zombie.backlogBytes() + finisher.backlogBytes()).isZero();
        return published;
    }

    private static Commit commit(int number) {
        long first = FIRST_SEQUENCE + (long) number * RECORDS_PER_COMMIT;
        ByteWriter records = new ByteWriter(64);
        for (long sequence = first; sequence < first + RECORDS_PER_COMMIT; sequence++) {
            OutputRecords.write(records, new byte[0], Codecs.LONG.encode(sequence));
        }
        OutputBatch batch = new OutputBatch(OUTPUT, first, RECORDS_PER_COMMIT, records.toArray(), Position.BEGINNING);
        return new Commit(new Term(1), number + 1, 0, Optional.empty(), List.of(), List.of(batch), List.of());
    }

    private static Ports ports(World world, SimKafka kafka) {
        SimLoop loop = new SimLoop(world, "publisher");
        return new Ports(loop, new SimLog(world, kafka, loop, Timeline.SECONDS), null, null, null, null, null);
    }
}
