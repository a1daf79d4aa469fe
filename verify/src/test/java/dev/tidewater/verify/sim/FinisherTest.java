package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.OutputRecovery;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.journal.output.RecoveredHolds;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A journal as an earlier version left it behind a blocked output: no commit says that anything has been published. */
class FinisherTest {
    private static final Partition JOURNAL = new Partition("journal", 0);
    private static final Partition STUCK = new Partition("stuck", 0);
    private static final Partition FLOWING = new Partition("flowing", 0);
    private static final Term TERM = new Term(1);
    private static final long PRODUCER = 1;
    private static final int COMMITS = 2_000;
    private static final int RECORD_BYTES = 1_000;
    private static final long ROOM_BYTES = 20_000;
    private static final long SHARED_BYTES = 300_000;

    private final World world = World.create(new Dice(1));
    private final SimKafka kafka = new SimKafka(world, 0);
    private final SimLoop loop = new SimLoop(world, "controller");
    private final Log log = new SimLog(world, kafka, loop, SECONDS);
    private final Ports ports =
            new Ports(loop, log, null, null, null, null, world.dice().generator(), _ -> {});
    private final Publisher publisher = Publisher.ofFencedTerm(ports, JOURNAL, PRODUCER, Runnable::run);
    private final List<OutputRecovery> others = new ArrayList<>();
    private final OutputRecovery.Budget budget = new OutputRecovery.Budget() {
        @Override
        public long roomBytes() {
            return ROOM_BYTES;
        }

        @Override
        public boolean isExhausted() {
            return heldByOthers() > SHARED_BYTES;
        }
    };
    private final OutputRecovery finisher =
            new OutputRecovery(ports, JOURNAL, TERM, new RecoveryPoint(1, 0), publisher, noHolds(), budget);
    private final List<Long> stuck = new ArrayList<>();
    private final List<Long> flowing = new ArrayList<>();
    private long mostHeldBytes;
    private boolean finished;

    @BeforeEach
    void createTopics() {
        List.of(JOURNAL, STUCK, FLOWING).forEach(partition -> kafka.grow(partition.topic(), 1));
        kafka.observe((partition, _, entry) -> {
            if (!partition.equals(JOURNAL)) {
                (partition.equals(STUCK) ? stuck : flowing).add(Codecs.LONG.decode(entry.key(), 0, entry.key().length));
            }
        });
    }

    @Test
    void itHoldsLittleOfALongJournalAndPublishesEachRecordOnce() {
        publishAsTheWorker(0, COMMITS - 100);
        Runnable mend = kafka.takeOffline(STUCK.topic());
        finishJournal(0);
        assertThat(flowing).isEqualTo(upTo(COMMITS));
        assertThat(finished).isFalse();

        mend.run();
        runAWhile();

        assertThat(finished).isTrue();
        assertThat(stuck).containsExactly(0L);
        assertThat(flowing).isEqualTo(upTo(COMMITS));
        assertThat(mostHeldBytes).isLessThan(ROOM_BYTES + 3 * RECORD_BYTES);
    }

    @Test
    void aDoubtCoversTheRecordsThatThereHasBeenNoRoomFor() {
        publishAsTheWorker(0, COMMITS - 100);
        SimPartition partition = kafka.partitions(FLOWING.topic()).getFirst();
        partition.trim(partition.extent().end());
        partition.rebuildFromRecords();
        finishJournal(0);

        OutputDoubt doubt = publisher.doubts().getFirst();
        assertThat(doubt.records()).isEqualTo(COMMITS - 100);
        publisher.resume(new Resumption(FLOWING, PRODUCER, doubt.firstSequence() + doubt.records(), doubt.end()));
        runAWhile();

        assertThat(finished).isTrue();
        assertThat(flowing).isEqualTo(upTo(COMMITS));
    }

    @Test
    void aPartitionMayHaveTakenMoreRecordsMeanwhileThanSequencesCanTellApart() {
        long first = 3L << 29;
        publishAsTheWorker(first, COMMITS - 100);
        finishJournal(first);

        assertThat(finished).isTrue();
        assertThat(flowing).isEqualTo(upTo(COMMITS));
    }

    @Test
    void manyTermsThatEachCarriedABacklogTakeTurnsAtTheMemory() {
        int terms = 40;
        int backlog = 100;
        Runnable mend = kafka.takeOffline(STUCK.topic());
        List<Term> ended = new ArrayList<>();
        for (int i = 0; i < terms; i++) {
            Term term = new Term(i + 1);
            OutputBatch carried =
                    new OutputBatch(STUCK, 0, backlog, records((long) i * backlog, backlog), Position.BEGINNING);
            Commit commit = new Commit(term, 1, 0, Optional.empty(), List.of(), List.of(carried), List.of());
            Publisher own = Publisher.ofFencedTerm(ports, JOURNAL, i + 1, Runnable::run);
            others.add(new OutputRecovery(
                    ports, JOURNAL, term, new RecoveryPoint(1, append(commit)), own, noHolds(), budget));
            others.getLast().onCommit(commit);
            others.getLast().finish(append(new JournalRecord.Fence(term)), true, () -> ended.add(term));
        }
        world.timeline().runFor(10 * SECONDS);
        assertThat(heldByOthers()).isLessThan(SHARED_BYTES + 2 * backlog * RECORD_BYTES);
        assertThat(others)
                .anyMatch(each ->
                        each.problem().map(Problem::text).orElse("").contains("until other failovers have got on"));

        mend.run();
        world.timeline().runFor(30 * SECONDS);

        assertThat(ended).hasSize(terms);
        assertThat(stuck.stream().sorted().toList()).isEqualTo(upTo(terms * backlog));
    }

    private static RecoveredHolds noHolds() {
        return new RecoveredHolds(_ -> PartitionSet.NONE);
    }

    private long heldByOthers() {
        return others.stream().mapToLong(OutputRecovery::heldBytes).sum();
    }

    private void publishAsTheWorker(long first, int count) {
        byte[] records = records(0, count);
        log.publish(FLOWING, PRODUCER, (int) first, count, records, Log.Compression.QUICK, log.nowMillis(), _ -> {});
        world.timeline().runFor(SECONDS);
    }

    /** @param first if not 0, the journal leaves out the records from sequence 1 up to this one, which are too many to write */
    private void finishJournal(long first) {
        OutputBatch waiting = new OutputBatch(STUCK, 0, 1, records(0, 1), Position.BEGINNING);
        journal(
                1,
                first == 0
                        ? List.of(waiting)
                        : List.of(waiting, new OutputBatch(FLOWING, 0, 1, records(0, 1), Position.BEGINNING)));
        for (int i = 0; i < COMMITS; i++) {
            journal(i + 2, List.of(new OutputBatch(FLOWING, first + i, 1, records(i, 1), Position.BEGINNING)));
        }
        finisher.finish(append(new JournalRecord.Fence(TERM)), true, () -> finished = true);
        runAWhile();
    }

    private void journal(long number, List<OutputBatch> outputs) {
        Commit commit = new Commit(TERM, number, 0, Optional.empty(), List.of(), outputs, List.of());
        append(commit);
        finisher.onCommit(commit);
        mostHeldBytes = Math.max(mostHeldBytes, finisher.heldBytes());
    }

    private long append(JournalRecord record) {
        Entry entry = new Entry(null, JournalRecord.FORMAT.encode(record), List.of());
        return kafka.partitions(JOURNAL.topic())
                .getFirst()
                .produce(List.of(entry), world.timeline().wallMillis(), 0);
    }

    private void runAWhile() {
        world.timeline()
                .runUntil(
                        () -> {
                            mostHeldBytes = Math.max(mostHeldBytes, finisher.heldBytes());
                            return finished;
                        },
                        35 * SECONDS);
    }

    private static byte[] records(long first, int count) {
        ByteWriter out = new ByteWriter(RECORD_BYTES);
        for (int i = 0; i < count; i++) {
            OutputRecords.write(out, Codecs.LONG.encode(first + i), new byte[RECORD_BYTES]);
        }
        return out.toArray();
    }

    private static List<Long> upTo(int count) {
        return LongStream.range(0, count).boxed().toList();
    }
}
