package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.FencedAppender;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One writer, on a topic that takes Kafka's default of 1 MiB. */
class RecordsInPartsTest {
    private static final Partition JOURNAL = new Partition("journal", 0);
    private static final Term TERM = new Term(2);
    private static final JournalRecord FENCE = new JournalRecord.Fence(TERM);
    private static final int THREE_PARTS = 2 << 20;

    private final World world = World.create(new Dice(1));
    private final SimKafka kafka = new SimKafka(world, 0);
    private final SimLoop loop = new SimLoop(world, "writer");
    private final List<String> events = new ArrayList<>();
    private final List<byte[]> stored = new ArrayList<>();
    private Predicate<JournalRecord.Part> getsThrough = _ -> true;

    private final Ports ports = LogTap.around(
            new Ports(
                    loop,
                    new SimLog(world, kafka, loop, SECONDS),
                    null,
                    null,
                    null,
                    null,
                    world.dice().generator(),
                    _ -> {}),
            (method, arguments) -> !method.equals("append")
                    || !(JournalRecord.FORMAT.decode((byte[]) arguments[1]) instanceof JournalRecord.Part part)
                    || getsThrough.test(part));
    private final FencedAppender<JournalRecord> writer =
            new FencedAppender<>(ports, JOURNAL, JournalRecord.FORMAT, 0, FENCE::equals, () -> events.add("fenced"));

    @BeforeEach
    void createTheTopic() {
        kafka.grow(JOURNAL.topic(), 1);
        kafka.setMaxMessageBytes(JOURNAL.topic(), 1 << 20);
        kafka.observe((_, _, entry) -> stored.add(entry.value()));
        writer.allowParts(TERM.number(), () -> 1, piece -> new JournalRecord.Part(TERM, 0, piece));
    }

    @Test
    void whatTheTopicRefusesGoesInPartsAndItIsFoundFromItsFirst() {
        append(1, 1_000_000);
        append(2, THREE_PARTS);
        append(3, 15 << 20);

        assertThat(events).containsExactly("counted from 0", "counted from 1", "counted from 4");
        assertThat(scanFrom(0)).containsExactly("1 from 0", "2 from 1", "3 from 4");
        assertThat(scanFrom(4)).containsExactly("3 from 4");
    }

    @Test
    void noRecordIsMoreThanTenSecondsOfTheLowestReadQuotaThoughTheTopicWouldTakeIt() {
        kafka.setMaxMessageBytes(JOURNAL.topic(), 17 << 20);

        append(1, 2 << 20);
        append(2, 14 << 20);

        assertThat(stored).extracting(record -> record.length).allMatch(bytes -> bytes < 10 * 250_000);
        assertThat(scanFrom(0)).containsExactly("1 from 0", "2 from 1");
    }

    @Test
    void aRecordThatNoReaderCouldReadIsNotSentWhole() {
        kafka.setMaxMessageBytes(JOURNAL.topic(), 30 << 20);

        append(1, 21 << 20);

        assertThat(stored).hasSizeGreaterThan(1);
        assertThat(scanFrom(0)).containsExactly("1 from 0");
    }

    @Test
    void aFenceBeforeTheLastPartVoidsTheRecord() {
        appendAround(JournalRecord.FORMAT.encode(FENCE));

        assertThat(events).containsExactly("fenced");
        assertThat(scanFrom(0)).containsExactly("fence", "1 from 0");
    }

    @Test
    void aFenceInThePlaceOfALostPartVoidsTheRecord() {
        replaceAnAcknowledgedPartWith(FENCE);

        assertThat(events).containsExactly("fenced");
    }

    @Test
    void aRecordThatHasLostAPartDoesNotCount() {
        replaceAnAcknowledgedPartWith(new JournalRecord.Probe());

        assertThat(events).isEmpty();
        assertThat(writer.isLogLost()).isTrue();
    }

    @Test
    void aPartThatComesTwiceIsNotTakenForAnother() {
        getsThrough = part -> part.piece().index() < 2;
        append(1, THREE_PARTS);
        produce(stored.getFirst());
        assertThat(scanFrom(0)).isEmpty();

        letAllPartsThrough();
        List.copyOf(stored).forEach(this::produce);

        assertThat(events).containsExactly("counted from 0");
        assertThat(scanFrom(0)).containsExactly("1 from 0");
    }

    @Test
    void aLatePartOfAnEarlierRecordDisturbsNoLaterOne() {
        append(1, THREE_PARTS);
        getsThrough = part -> part.piece().index() < 2;
        append(2, THREE_PARTS);
        produce(stored.getFirst());
        letAllPartsThrough();

        assertThat(events).containsExactly("counted from 0", "counted from 3");
        assertThat(scanFrom(3)).containsExactly("2 from 3");
    }

    @Test
    void aLimitThatIsLoweredAmongThePartsHasTheRecordCutAgain() {
        getsThrough = part -> part.piece().index() < 2;
        append(1, THREE_PARTS);
        kafka.setMaxMessageBytes(JOURNAL.topic(), 300_000);
        letAllPartsThrough();

        assertThat(events).containsExactly("counted from 2");
        assertThat(scanFrom(0)).containsExactly("1 from 0");
        assertThat(scanFrom(2)).containsExactly("1 from 2");
    }

    @Test
    void aWholeCopyThatLandsAmongThePartsIsOnlyAnotherCopy() {
        appendAround(encode(1, THREE_PARTS));

        assertThat(events).containsExactly("counted from 0");
        assertThat(scanFrom(0)).containsExactly("1 from 2", "1 from 0");
    }

    @Test
    void afterASilenceAWriterKnowsItsLastRecordByItsLastPart() {
        writer.findLastAfter(Duration.ofSeconds(1), _ -> false);
        append(1, THREE_PARTS);
        append(2, THREE_PARTS);

        assertThat(events).containsExactly("counted from 0", "counted from 3");
    }

    private void replaceAnAcknowledgedPartWith(JournalRecord other) {
        getsThrough = part -> part.piece().index() < 2;
        append(1, THREE_PARTS);
        kafka.partitions(JOURNAL.topic()).getFirst().truncate(1);
        produce(JournalRecord.FORMAT.encode(other));
        letAllPartsThrough();
    }

    private void appendAround(byte[] other) {
        getsThrough = part -> part.piece().index() < 2;
        append(1, THREE_PARTS);
        produce(other);
        letAllPartsThrough();
    }

    private void letAllPartsThrough() {
        getsThrough = _ -> true;
        world.timeline().runFor(10 * SECONDS);
    }

    private void append(long number, int bytes) {
        writer.append(encode(number, bytes), offset -> events.add("counted from " + offset));
        world.timeline().runFor(5 * SECONDS);
    }

    private static byte[] encode(long number, int bytes) {
        OutputBatch batch =
                new OutputBatch(JOURNAL, 0, 1, payloadOf(number, bytes), new Position(TopicId.UNKNOWN, 0, 0));
        return JournalRecord.FORMAT.encode(
                new Commit(TERM, number, 0, Optional.empty(), List.of(), List.of(batch), List.of()));
    }

    private static byte[] payloadOf(long number, int bytes) {
        byte[] payload = new byte[bytes];
        new Random(number).nextBytes(payload);
        return payload;
    }

    private void produce(byte[] record) {
        kafka.partitions(JOURNAL.topic())
                .getFirst()
                .produce(
                        List.of(new Entry(null, record, List.of())),
                        world.timeline().wallMillis(),
                        0);
        world.timeline().runFor(SECONDS);
    }

    private List<String> scanFrom(long start) {
        List<String> found = new ArrayList<>();
        LogScan.start(ports, JOURNAL, JournalRecord.FORMAT, start, new LogScan.Visitor<>() {
            @Override
            public boolean onRecord(long offset, JournalRecord record) {
                if (record instanceof Commit commit) {
                    byte[] payload = commit.outputs().getFirst().records();
                    assertThat(payload).isEqualTo(payloadOf(commit.number(), payload.length));
                    found.add(commit.number() + " from " + offset);
                } else if (record.equals(FENCE)) {
                    found.add("fence");
                }
                return true;
            }

            @Override
            public boolean onProgress(long nextOffset, long endOffset) {
                return nextOffset < endOffset;
            }

            @Override
            public void onTrimmed() {}
        });
        world.timeline().runFor(5 * SECONDS);
        return found;
    }
}
