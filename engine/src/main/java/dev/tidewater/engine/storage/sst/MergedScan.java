package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Goes through what a range's layers hold together, as if they had been compacted into one run of each family. It blocks. */
public final class MergedScan {
    /** Is shown one group after another, each valid only during the call. A big key has several. */
    public interface Visitor {
        void visit(ColumnFamily family, Groups group) throws IOException;
    }

    private static final int GROUP_BYTES = 64 << 10;

    private final SstFiles files;
    private final ColumnFamily family;
    private final Visitor visitor;
    private final CellMerge merge = new CellMerge();
    private final CellWriter pending = new CellWriter();

    private MergedScan(SstFiles files, ColumnFamily family, Visitor visitor) {
        this.files = files;
        this.family = family;
        this.visitor = visitor;
    }

    /** Values come first and then entries, each by key and name. */
    public static void run(SstFiles files, List<SstView> newestFirst, Visitor visitor) throws IOException {
        for (ColumnFamily family : ColumnFamily.ofState()) {
            new MergedScan(files, family, visitor)
                    .scan(newestFirst.stream()
                            .filter(layer -> layer.run().family() == family)
                            .toList());
        }
    }

    /** Slice by slice, so that memory follows the layers' depth and not their number. */
    private void scan(List<SstView> layers) throws IOException {
        int[] bounds = layers.stream()
                .flatMapToInt(layer ->
                        IntStream.of(layer.slice().from(), layer.slice().until()))
                .distinct()
                .sorted()
                .toArray();
        for (int i = 1; i < bounds.length; i++) {
            Slice slice = new Slice(bounds[i - 1], bounds[i]);
            List<SstView> within = layers.stream()
                    .filter(layer -> layer.slice().overlaps(slice))
                    .map(layer -> new SstView(layer.run(), slice))
                    .toList();
            SstScan.Keys keys = new SstScan.Keys(files.readersOf(within, false), () -> false);
            for (Key key = keys.next(); key != null; key = keys.next()) {
                visit(key, keys.holders());
            }
        }
    }

    private void visit(Key key, List<SstScan> sources) throws IOException {
        merge.begin(sources);
        for (CellReader cell = merge.next(); cell != null; cell = merge.next()) {
            if (!cell.isDeletion()) {
                pending.add(cell);
            }
            if (pending.size() >= GROUP_BYTES) {
                flush(key);
            }
        }
        flush(key);
    }

    private void flush(Key key) throws IOException {
        if (pending.size() > 0) {
            ByteWriter bytes = new ByteWriter(pending.size() + key.bytes().length + 16);
            Groups.write(bytes, key.hash(), key.bytes(), pending);
            pending.clear();
            for (Groups group = new Groups().reset(bytes.array(), 0, bytes.size()); group.next(); ) {
                visitor.visit(family, group);
            }
        }
    }
}
