package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.port.memory.MemoryDisk;
import dev.tidewater.engine.port.memory.MemoryLog;
import dev.tidewater.engine.port.memory.MemoryStore;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.term.TermContext;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One epoch has filled its worker's budget, and waits for a span that will never come. The test plays the tasks and an empty network. */
class SpanBudgetTest implements Tasks, Network {
    private static final byte[] KEY = {7};
    private static final Topics TOPICS = new Topics("job");
    private static final int SECTION_BYTES = 4 << 20;
    private static final int SILENT = 4;

    private final ManualLoop loop = new ManualLoop();
    private final MemoryLog log = new MemoryLog(loop, 8, _ -> true);
    private final Ports ports =
            new Ports(loop, withASilentPartition(log), this, this, new MemoryDisk(), new MemoryStore(), new Random(1));
    private final MigrationContext context = MigrationContext.open(
            TermContext.open(
                    ports,
                    Settings.DEFAULTS,
                    new JobTopology("job", List.of(), List.of()),
                    new Admission(new Term(9), 0, null, 0, 0, 0, TopicId.UNKNOWN),
                    new RpcEndpoint(loop, this, ports.random())),
            TOPICS);

    @Test
    void anEpochWhoseSpanHasBeenTrimmedHoldsUpNoOtherRange() {
        Span trimmed = written(1, 1, 1);
        log.trim(journal(1), 1, _ -> {});
        begin(100, trimmed, fillingTheBudget());

        RangeState other = begin(101, written(3, 1, 1));

        assertThat(other.lineage().isReadable()).isTrue();
    }

    @Test
    void aReleasedEpochThatWaitsForASpanHoldsUpNoRangeThatIsAtWork() {
        Span unanswered = new Span(new Term(1), new Epoch(1), Slice.ALL, SILENT, 0, 1, 1);
        RangeState released = begin(100, unanswered, fillingTheBudget());
        RangeState other = begin(101, written(3, 1, 1));
        assertThat(other.lineage().isReadable()).as("while the budget is full").isFalse();

        released.freeze();
        loop.runFor(Duration.ofSeconds(10).toNanos());

        assertThat(other.lineage().isReadable()).isTrue();
    }

    private static Log withASilentPartition(Log log) {
        return (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, arguments) -> arguments != null && arguments[0].equals(journal(SILENT))
                        ? null
                        : method.invoke(log, arguments));
    }

    private Span fillingTheBudget() {
        Settings settings = Settings.DEFAULTS;
        long budget = Math.max(2 * settings.snapshotJournalBytes() + settings.commitBytes(), settings.cacheBytes() / 2);
        return written(2, (int) (budget / SECTION_BYTES) + 1, SECTION_BYTES);
    }

    /** The term, its only epoch and its partition of the journal have the same number. */
    private Span written(int number, int commits, int valueBytes) {
        byte[] name = CellNames.startOf("value");
        CellWriter cells = new CellWriter();
        cells.add(name, name.length, new byte[valueBytes], 0, valueBytes);
        ByteWriter groups = new ByteWriter(64);
        Groups.write(groups, Keys.hash(KEY), KEY, cells);
        JournalRecord.Section section = new JournalRecord.Section(
                new Epoch(number), 0, 0, groups.toArray(), List.of(), List.of(), Optional.empty(), List.of());
        for (int commit = 1; commit <= commits; commit++) {
            log.add(
                    journal(number),
                    null,
                    JournalRecord.FORMAT.encode(new JournalRecord.Commit(
                            new Term(number), commit, 0, Optional.empty(), List.of(section), List.of(), List.of())));
        }
        return new Span(new Term(number), new Epoch(number), Slice.ALL, number, 0, 1, commits);
    }

    private static Partition journal(int index) {
        return new Partition(TOPICS.journal(), index, TopicId.UNKNOWN);
    }

    private RangeState begin(int number, Span... spans) {
        Epoch epoch = new Epoch(number);
        Range range = Range.whole(number);
        Grant grant = new Grant(epoch, range, List.of(), -1, List.of(), List.of(), false);
        RangeState state = new RangeState(
                context,
                Checkpoint.empty(epoch, range, 0).withLineage(List.of(), List.of(spans)),
                grant,
                List.of(),
                _ -> List.of(),
                _ -> Optional.empty(),
                () -> {});
        loop.runFor(Duration.ofSeconds(10).toNanos());
        return state;
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        loop.schedule(0, () -> {
            try {
                then.accept(Result.ok(task.run()));
            } catch (IOException e) {
                then.accept(Result.failed(Result.Fault.UNAVAILABLE, e.toString()));
            }
        });
    }

    @Override
    public void send(Address peer, Lane lane, byte[] message) {}

    @Override
    public Address address() {
        return new Address("new:1");
    }

    @Override
    public void listen(Listener listener) {}

    @Override
    public void connect(Address peer) {}
}
