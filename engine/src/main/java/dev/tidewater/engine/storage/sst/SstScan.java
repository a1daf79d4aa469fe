package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads all of a layer's groups in order, for a merge. It leaves the cache to the reads that events wait for. */
final class SstScan extends CellSource {
    private static final int READ_BYTES = 256 << 10;

    /** More than a usual segment. */
    private static final int STORE_READ_BYTES = 2 << 20;

    private final SstReader reader;
    private final BooleanSupplier cancelled;
    private final Slice slice;
    private final Root root;
    private final Queue<Block> fetched = new ArrayDeque<>();
    private Parts segmentsLeft;
    private Parts blocksLeft = new Parts(0, 0);
    private @Nullable BlockIndex blocks;
    private @Nullable Key key;
    private boolean ended;

    /** Where it is to begin, until it has come there. */
    private @Nullable Key soughtKey;

    private byte[] soughtName = CellNames.FIRST;

    private SstScan(SstReader reader, int age, BooleanSupplier cancelled) throws IOException {
        this.reader = reader;
        this.age = age;
        this.cancelled = cancelled;
        this.slice = reader.layer().slice();
        this.root = reader.root();
        this.segmentsLeft = root.segments().partsOf(slice);
    }

    /** Goes through the keys of several layers together. */
    static final class Keys {
        private final Queue<SstScan> waiting =
                new PriorityQueue<>((left, right) -> Key.compare(left.group, right.group));
        private final List<SstScan> holders = new ArrayList<>();

        /** A scan's age is its layer's index. */
        Keys(List<SstReader> newestFirst, BooleanSupplier cancelled) throws IOException {
            for (SstReader reader : newestFirst) {
                SstScan scan = new SstScan(reader, holders.size(), cancelled);
                scan.advance();
                holders.add(scan);
            }
        }

        /**
         * Begins at a key, in the block that would hold a name of it. So it may give some of that key's earlier cells, but not all.
         *
         * @param firstAge that of the newest layer
         */
        static Keys from(Key key, byte[] name, List<SstReader> newestFirst, int firstAge) throws IOException {
            Keys keys = new Keys(List.of(), () -> false);
            for (SstReader reader : newestFirst) {
                SstScan scan = new SstScan(reader, firstAge + keys.holders.size(), () -> false);
                scan.seek(key, name);
                keys.holders.add(scan);
            }
            return keys;
        }

        /** Null at the end. What is left of the last key is passed over. */
        @Nullable
        Key next() throws IOException {
            for (SstScan scan : holders) {
                while (scan.isOnItsKey()) {
                    scan.advance();
                }
                if (!scan.ended) {
                    waiting.add(scan);
                }
            }
            holders.clear();
            if (waiting.isEmpty()) {
                return null;
            }
            Key key = Key.of(waiting.element().group);
            while (!waiting.isEmpty() && key.compareTo(waiting.element().group) == 0) {
                waiting.element().key = key;
                holders.add(waiting.remove());
            }
            return key;
        }

        /** The scans that stand on their first group of the key, in no order. */
        List<SstScan> holders() {
            return holders;
        }
    }

    /** Stands on its first group, unless it has ended. */
    static SstScan of(SstReader reader, int age) throws IOException {
        SstScan scan = new SstScan(reader, age, () -> false);
        scan.advance();
        return scan;
    }

    static void merge(List<SstReader> newestFirst, SstWriter out, BooleanSupplier cancelled) throws IOException {
        Keys keys = new Keys(newestFirst, cancelled);
        for (Key key = keys.next(); key != null; key = keys.next()) {
            out.write(key, keys.holders());
        }
    }

    static void visit(SstReader reader, SstFiles.GroupVisitor visitor) throws IOException {
        SstScan scan = new SstScan(reader, 0, () -> false);
        do {
            scan.advance();
        } while (!scan.ended && visitor.visit(scan.group));
    }

    /** When this returns false, the scan has ended or stands on the first group of its next key. */
    @Override
    boolean nextGroup() throws IOException {
        advance();
        return isOnItsKey();
    }

    /** Passes the keys before that of another cursor, and returns whether it then stands on a group of that key. */
    boolean skipTo(Groups other) throws IOException {
        int order = 1;
        while (!ended && (order = Key.compare(group, other)) < 0) {
            advance();
        }
        return !ended && order == 0;
    }

    boolean hasEnded() {
        return ended;
    }

    private boolean isOnItsKey() {
        return !ended && key != null && key.compareTo(group) == 0;
    }

    private void seek(Key target, byte[] name) throws IOException {
        soughtKey = target;
        soughtName = name;
        segmentsLeft = partsLeftIn(root.segments());
        do {
            advance();
        } while (!ended && target.compareTo(group) > 0);
        soughtKey = null;
    }

    private Parts partsLeftIn(BlockIndex directory) {
        Parts parts = directory.partsOf(slice);
        if (soughtKey == null) {
            return parts;
        }
        int first =
                directory.find(soughtKey, soughtName, CellNames.LAST).parts().from();
        return new Parts(Math.max(parts.from(), first), parts.until());
    }

    void advance() throws IOException {
        do {
            while (group.next()) {
                if (slice.contains(group.hash())) {
                    return;
                }
            }
        } while (nextBlock());
        ended = true;
    }

    private boolean nextBlock() throws IOException {
        if (cancelled.getAsBoolean()) {
            throw new IOException("a merge of run " + reader.layer().run().name() + " was cancelled");
        }
        while (fetched.isEmpty()) {
            if (blocks != null && !blocksLeft.isEmpty()) {
                fetched.addAll(
                        reader.uncachedBlocks(blocks, blocksLeft, reader.isLocal() ? READ_BYTES : STORE_READ_BYTES));
                blocksLeft = blocksLeft.skip(fetched.size());
            } else if (!segmentsLeft.isEmpty()) {
                blocks = reader.uncachedIndex(root, segmentsLeft.from()).blocks();
                blocksLeft = partsLeftIn(blocks);
                segmentsLeft = segmentsLeft.skip(1);
            } else {
                return false;
            }
        }
        enterBlock(fetched.remove());
        return true;
    }
}
