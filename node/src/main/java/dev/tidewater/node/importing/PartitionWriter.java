package dev.tidewater.node.importing;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.ErasableTimers;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.savepoint.SstSorter;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.cache.ListLayout;
import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns the cells of some partitions into runs, on one thread.
 *
 * <p>A cell is sorted twice if it may clash with another, or if it needs bookkeeping. It is first <em>staged</em>, under a name that
 * ends with its origin. Reading the staged cells in order brings repeats together, and shows where each list begins and ends.
 */
public final class PartitionWriter {
    /** A new owner reads a run from afar until it has copied all that it needs of it, so very large ones are cut. */
    private static final long RUN_BYTES = 256L << 20;

    /**
     * What one partition has been given.
     *
     * @param layers they are in the store once their uploads have ended
     * @param holdsRecords whether some records in them wait for their turns before a broadcast lookup
     */
    record Written(List<SstView> layers, boolean holdsRecords) {}

    private final SstSorter sorter;
    private final GroupBuffer values;
    private final GroupBuffer entries;
    private final GroupBuffer staged;

    PartitionWriter(SstSorter sorter) {
        this.sorter = sorter;
        this.values = new GroupBuffer(sorter, ColumnFamily.VALUES);
        this.entries = new GroupBuffer(sorter, ColumnFamily.ENTRIES);
        this.staged = new GroupBuffer(sorter, ColumnFamily.ENTRIES);
    }

    /** A later cell of the same name and origin replaces it. One of another origin is refused in the end. */
    public void stage(int partition, byte[] key, Cell cell) {
        byte[] name = new ByteWriter(cell.state().length + cell.subKey().length + 2 * Long.BYTES)
                .write(cell.state())
                .writeSized(cell.subKey())
                .write(Codecs.LONG.encode(cell.origin()))
                .toArray();
        staged.add(stagingOf(partition), key, name, cell.value());
    }

    /** Writes a cell as it is to be stored. A later one of the same name replaces it. */
    void put(int partition, byte[] key, byte[] state, byte[] subKey, byte[] value) {
        byte[] name = Arrays.copyOf(state, state.length + subKey.length);
        System.arraycopy(subKey, 0, name, state.length, subKey.length);
        (subKey.length == 0 ? values : entries).add(partition, key, name, value);
    }

    Written finish(StageLayout stage, int partition, Import.Source source, SstSorter.Uploader uploader)
            throws IOException {
        staged.flush();
        Unstaging unstaging = new Unstaging(stage, partition, source);
        sorter.drain(stagingOf(partition), unstaging::visit);
        unstaging.endState();
        values.flush();
        entries.flush();
        return new Written(sorter.upload(partition, RUN_BYTES, uploader), unstaging.holdsRecords);
    }

    private static int stagingOf(int partition) {
        return -1 - partition;
    }

    /** Lays out a partition's staged cells, which it is shown in order. */
    private final class Unstaging implements StoredExpiry.Cells {
        private final StageLayout stage;
        private final int partition;
        private final Import.Source source;
        private final Optional<ErasableTimers> erasable;
        private final CellReader reader = new CellReader();
        private byte[] key = Cell.NONE;
        private @Nullable Cell previous;
        private boolean holdsRecords;

        /** The state in hand, if it has bookkeeping. */
        private StageLayout.@Nullable State open;

        private long first;
        private long end;
        private long firstExpiresMillis;

        Unstaging(StageLayout stage, int partition, Import.Source source) {
            this.stage = stage;
            this.partition = partition;
            this.source = source;
            this.erasable = ErasableTimers.of(stage.stage());
        }

        boolean visit(Groups group) {
            byte[] groupKey = Arrays.copyOfRange(group.array(), group.keyStart(), group.keyStart() + group.keyLength());
            if (!Arrays.equals(groupKey, key)) {
                endState();
                key = groupKey;
            }
            for (reader.reset(group); reader.next(); ) {
                Cell cell = readCell();
                if (previous == null || !Arrays.equals(previous.state(), cell.state())) {
                    endState();
                    beginState(cell);
                } else if (Arrays.equals(previous.subKey(), cell.subKey())) {
                    throw new ProblemException(source.describeRepeat(stage, key, previous.origin(), cell.origin()));
                }
                previous = cell;
                layOut(cell);
            }
            return true;
        }

        private Cell readCell() {
            int stateLength = CellNames.stateLength(reader.name(), reader.nameLength());
            ByteReader rest = new ByteReader(reader.name(), stateLength, reader.nameLength() - stateLength);
            return new Cell(
                    Arrays.copyOf(reader.name(), stateLength),
                    rest.readSized(),
                    Arrays.copyOfRange(reader.array(), reader.valueStart(), reader.valueStart() + reader.valueLength()),
                    Codecs.LONG.decode(reader.name(), rest.position(), Long.BYTES));
        }

        /** A list keeps its first position, and any gaps after that are closed. */
        private void beginState(Cell cell) {
            String name = CellNames.stateOf(cell.state(), cell.state().length);
            open = stage.stagedAs(name)
                    .filter(StageLayout.State::hasBookkeeping)
                    .orElse(null);
            if (open != null) {
                first = open.spec() instanceof ListSpec<?> ? Codecs.LONG.decode(cell.subKey(), 0, Long.BYTES) : 0;
                end = first;
                firstExpiresMillis = open.expiry().isPresent() ? expiryOf(cell) : 0;
            }
        }

        private void layOut(Cell cell) {
            if (open != null && open.expiry().isPresent()) {
                byte[] value = Arrays.copyOfRange(cell.value(), Long.BYTES, cell.value().length);
                open.expiry().get().write(this, end++, cell.subKey(), value, expiryOf(cell));
            } else if (open != null) {
                PartitionWriter.this.put(partition, key, cell.state(), Codecs.LONG.encode(end++), cell.value());
            } else if (Arrays.equals(cell.state(), Cell.TIMER)) {
                putTimer(cell.subKey(), cell.value());
                KeyedTimer timer = KeyedTimer.named(cell.subKey());
                holdsRecords |= timer.line() == KeyedTimer.Line.TURNS;
                erasable.ifPresent(timers -> list(timer.timer(), timers));
            } else if (!Arrays.equals(cell.state(), Cell.KEY)) {
                PartitionWriter.this.put(partition, key, cell.state(), cell.subKey(), cell.value());
            }
        }

        private void list(Timer timer, ErasableTimers timers) {
            if (timers.includes(timer)) {
                put(
                        timers.list().name(),
                        timers.list().keyCodec().encode(timer),
                        timers.list().valueCodec().encode(true));
            }
        }

        void endState() {
            if (open != null && open.expiry().isPresent()) {
                open.expiry().get().finish(this, first, end, firstExpiresMillis);
            } else if (open != null) {
                put(open.spec().name(), Cell.NONE, ListLayout.bounds(first, end));
            }
            open = null;
            previous = null;
        }

        @Override
        public void put(String state, byte[] subKey, byte[] value) {
            PartitionWriter.this.put(partition, key, CellNames.startOf(state), subKey, value);
        }

        @Override
        public void setTimer(Timer timer) {
            putTimer(new KeyedTimer(key, timer).name(), Cell.NONE);
        }

        private void putTimer(byte[] name, byte[] value) {
            entries.add(partition, KeyGroups.keyOf(KeyGroups.of(Keys.hash(key))), name, value);
        }

        private static long expiryOf(Cell cell) {
            return Codecs.LONG.decode(cell.value(), 0, Long.BYTES);
        }
    }
}
