package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One step through one state of all a range's keys, as its runs and the commits above them hold it. A step does a bounded amount of
 * work, so it can end anywhere, also within a key or with nothing found. It blocks, and passes every cache by.
 */
public final class StateScan {
    /** Judges a cell that is between the wanted names. */
    public interface Filter {
        boolean keeps(int hash, CellReader cell);
    }

    /**
     * The cells between two names of one state, for the keys that begin with a prefix.
     *
     * @param limit the most cells that a step gives
     */
    public record Query(byte[] keyPrefix, byte[] from, byte[] until, int limit, Filter filter) {}

    /** Some cells of one key; at least one. */
    public record Row(int hash, byte[] key, byte[] cells) {}

    /** @param next empty at the end of the slice */
    public record Step(List<Row> rows, Optional<CellPosition> next) {}

    private static final int MAX_FOUND_BYTES = 1 << 20;
    private static final int MAX_PASSED_BYTES = 4 << 20;

    /** Small cells cost more than their bytes. */
    private static final int CELL_OVERHEAD_BYTES = 16;

    /** Above the age of any group in a commit. */
    private static final int AGE_OF_RUNS = 1 << 30;

    private final SstFiles files;
    private final Query query;
    private final Key firstKey;
    private final byte[] firstName;
    private final CellMerge merge = new CellMerge();
    private final CellWriter cells = new CellWriter();
    private final List<Row> rows = new ArrayList<>();
    private int foundCells;
    private long foundBytes;
    private long passedBytes;
    private @Nullable CellPosition next;

    private StateScan(SstFiles files, Query query, CellPosition start) {
        this.files = files;
        this.query = query;
        this.firstKey = new Key(start.hash(), start.key());
        this.firstName = start.name();
    }

    /**
     * @param layers newest first
     * @param sections the groups of the commits since, oldest first
     * @param start a position in the slice
     */
    public static Step run(
            SstFiles files, List<SstView> layers, List<byte[]> sections, Slice slice, CellPosition start, Query query)
            throws IOException {
        try {
            return new StateScan(files, query, start).run(layers, sections, new Slice(start.hash(), slice.until()));
        } catch (MalformedException e) {
            throw new IOException("one of the range's runs was written malformed: " + e.getMessage(), e);
        }
    }

    private Step run(List<SstView> layers, List<byte[]> sections, Slice rest) throws IOException {
        RunKeys runs = new RunKeys(layersFor(files, SstViews.within(rest, layers), query.from(), query.until()), rest);
        new SstFlush(sections, rest).forEachKeyWhile(() -> next == null, (key, groups) -> {
            visitRunsBefore(key, runs);
            if (next == null && key.compareTo(firstKey) >= 0) {
                List<CellSource> sources = new ArrayList<>(groups);
                boolean isInRuns = runs.key != null && runs.key.compareTo(key) == 0;
                if (isInRuns) {
                    sources.addAll(runs.holders());
                }
                visit(key, sources, runs);
                if (isInRuns && next == null) {
                    runs.advance();
                }
            }
        });
        visitRunsBefore(null, runs);
        return new Step(rows, Optional.ofNullable(next));
    }

    /** Those that may have a cell between two names, or delete one. So a scan of a value reads no map or list. */
    public static List<SstView> layersFor(SstFiles files, List<SstView> layers, byte[] from, byte[] until)
            throws IOException {
        boolean isOneValue =
                Arrays.equals(until, CellNames.after(from)) && CellNames.stateLength(from, from.length) == from.length;
        List<SstView> candidates = layers.stream()
                .filter(layer -> !isOneValue || layer.run().family() == ColumnFamily.VALUES)
                .toList();
        List<SstView> relevant = new ArrayList<>();
        for (SstReader reader : files.readersOf(candidates, false)) {
            NameBounds names = reader.root().names();
            if (names.mayHold(from, until) || names.mayHold(RangeDeletions.START, RangeDeletions.END)) {
                relevant.add(reader.layer());
            }
        }
        return relevant;
    }

    private void visitRunsBefore(@Nullable Key bound, RunKeys runs) throws IOException {
        while (next == null && runs.key != null && (bound == null || runs.key.compareTo(bound) < 0)) {
            visit(runs.key, runs.holders(), runs);
            if (next == null) {
                runs.advance();
            }
        }
    }

    private void visit(Key key, List<? extends CellSource> sources, RunKeys runs) throws IOException {
        boolean isResumed = key.compareTo(firstKey) == 0;
        boolean isWanted = hasPrefix(key.bytes());
        byte[] from = isResumed ? CellNames.later(firstName, query.from()) : query.from();
        merge.begin(sources);
        if (isResumed) {
            runs.addRangeDeletionsOfFirstKey();
        }
        for (CellReader cell = merge.next(); cell != null; cell = merge.next()) {
            boolean isPast = !isWanted || cell.compareTo(query.until()) >= 0;
            if (isSpent()) {
                byte[] name = isPast ? CellNames.LAST : CellNames.later(cell.copyName(), from);
                // A step must end beyond its start.
                if (!isResumed || CellNames.compare(name, firstName) > 0) {
                    next = new CellPosition(key.hash(), key.bytes(), name);
                    break;
                }
            }
            passedBytes += CELL_OVERHEAD_BYTES + cell.nameLength() + Math.max(0, cell.valueLength());
            if (!isPast
                    && cell.compareTo(from) >= 0
                    && !cell.isDeletion()
                    && query.filter().keeps(key.hash(), cell)) {
                cells.add(cell);
                foundCells++;
            }
        }
        passedBytes += key.bytes().length;
        if (cells.size() > 0) {
            rows.add(new Row(key.hash(), key.bytes(), cells.toArray()));
            foundBytes += key.bytes().length + cells.size();
            cells.clear();
        }
    }

    private boolean isSpent() {
        return foundCells >= query.limit()
                || foundBytes + cells.size() >= MAX_FOUND_BYTES
                || passedBytes >= MAX_PASSED_BYTES;
    }

    private boolean hasPrefix(byte[] key) {
        int length = query.keyPrefix().length;
        return key.length >= length && Arrays.equals(key, 0, length, query.keyPrefix(), 0, length);
    }

    /** The runs' keys from the start on. It opens one stretch of hashes at a time, so memory follows the layers' depth and not their number. */
    private final class RunKeys {
        private final List<SstView> layers;
        private final Slice rest;
        private int openUntil;
        private SstScan.Keys keys;

        /** Null at the end. */
        private @Nullable Key key;

        RunKeys(List<SstView> layers, Slice rest) throws IOException {
            this.layers = layers;
            this.rest = rest;
            this.openUntil = rest.from();
            this.keys = openNextStretch();
            advance();
        }

        List<SstScan> holders() {
            return keys.holders();
        }

        void advance() throws IOException {
            key = keys.next();
            while (key == null && openUntil < rest.until()) {
                keys = openNextStretch();
                key = keys.next();
            }
        }

        /** They lie at the start of their key, which the step may have begun far behind. */
        void addRangeDeletionsOfFirstKey() throws IOException {
            List<SstReader> readers = readersOf(new Slice(firstKey.hash(), firstKey.hash() + 1));
            SstScan.Keys heads = SstScan.Keys.from(firstKey, CellNames.FIRST, readers, AGE_OF_RUNS);
            Key head = heads.next();
            if (head == null || head.compareTo(firstKey) != 0) {
                return;
            }
            for (SstScan scan : heads.holders()) {
                scan.enterGroup();
                while (scan.nextCell() && RangeDeletions.isOne(scan.cell)) {
                    merge.deletions().add(scan.cell, scan.age);
                }
            }
        }

        private SstScan.Keys openNextStretch() throws IOException {
            int from = openUntil;
            openUntil = rest.until();
            for (SstView layer : layers) {
                int bound = layer.slice().from() > from
                        ? layer.slice().from()
                        : layer.slice().until();
                if (bound > from) {
                    openUntil = Math.min(openUntil, bound);
                }
            }
            return SstScan.Keys.from(firstKey, firstName, readersOf(new Slice(from, openUntil)), AGE_OF_RUNS);
        }

        private List<SstReader> readersOf(Slice stretch) {
            return files.readersOf(SstViews.within(stretch, layers), false);
        }
    }
}
