package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.LongNames;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.storage.cell.RangeDeletions.Stretch;
import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns any query into a plain {@link Lookup}: one that goes forward, and within whose bounds no range deletion begins or ends.
 * The layers beneath a range deletion are then simply left out, so what it has deleted costs nothing to pass.
 */
final class LayeredRead {
    private LayeredRead() {}

    /** @param pageBytes where the answer to a forward query is cut */
    static List<Page> read(List<SstReader> newestFirst, PageQuery query, int pageBytes) throws IOException {
        RangeDeletions deletions = deletionsOf(newestFirst, query.key());
        return query.backward()
                ? readBackward(newestFirst, deletions, query)
                : LongNames.cutBefore(query, readForward(newestFirst, deletions, query, pageBytes));
    }

    private static List<Page> readForward(
            List<SstReader> newestFirst, RangeDeletions deletions, PageQuery query, int pageBytes) throws IOException {
        if (deletions.isEmpty()) {
            return Lookup.of(query).readFrom(newestFirst, pageBytes);
        }
        Stretch covering = deletions.covering(query.from());
        Stretch next = deletions.after(query.from());
        byte[] end = covering != null ? covering.until() : next != null ? next.from() : CellNames.LAST;
        PageQuery within = new PageQuery(
                query.key(),
                query.from(),
                CellNames.earlier(query.until(), end),
                query.wantedBytes(),
                query.aheadBytes());
        return Lookup.of(within).notBeyond(end).readFrom(above(covering, newestFirst), pageBytes);
    }

    /** Finds a name about the wanted number of bytes before the query's end, and reads forward from there. */
    private static List<Page> readBackward(List<SstReader> all, RangeDeletions deletions, PageQuery query)
            throws IOException {
        byte[] until = query.until();
        Stretch last = deletions.before(until);
        boolean isCovered = last != null && CellNames.compare(until, last.until()) <= 0;
        List<SstReader> layers = above(isCovered ? last : null, all);
        byte[] from =
                last == null ? query.from() : CellNames.later(query.from(), isCovered ? last.from() : last.until());
        Key key = Key.of(query.key());
        for (SstReader layer : layers) {
            if (layer.layer().slice().contains(key.hash())) {
                from = CellNames.later(from, startOfLastBlocks(layer, key, from, until, query.wantedBytes()));
            }
        }
        // The page goes on to the next cell. Otherwise scans from a rising bound would each load a sliver, and walk all
        // the others'.
        return Lookup.of(new PageQuery(query.key(), from, until, Integer.MAX_VALUE))
                .notBeyond(last != null && isCovered ? last.until() : nextDeletionFrom(until, deletions))
                .readFrom(layers, Integer.MAX_VALUE);
    }

    private static byte[] nextDeletionFrom(byte[] name, RangeDeletions deletions) {
        if (deletions.covering(name) != null) {
            return name;
        }
        Stretch next = deletions.after(name);
        return next == null ? CellNames.LAST : next.from();
    }

    private static byte[] startOfLastBlocks(SstReader layer, Key key, byte[] from, byte[] until, int wantedBytes)
            throws IOException {
        Root root = layer.root();
        Parts segments = root.segments().find(key, from, until).parts();
        if (segments.isEmpty()) {
            return from;
        }
        BlockIndex blocks = layer.index(root, segments.until() - 1).blocks();
        Parts parts = blocks.find(key, from, until).parts();
        int first = parts.until() - 1;
        while (first > parts.from() && blocks.position(parts.until()) - blocks.position(first) < wantedBytes) {
            first--;
        }
        return parts.isEmpty() ? from : blocks.nameAtStartOf(first, key);
    }

    /** A deletion's age is the index of its layer. No value lies within one, so older runs of values can go too. */
    private static List<SstReader> above(@Nullable Stretch deletion, List<SstReader> layers) {
        return deletion == null ? layers : layers.subList(0, deletion.age() + 1);
    }

    /** Most runs say in their root that they have none, and then nothing is read. */
    static RangeDeletions deletionsOf(List<SstReader> layers, byte[] key) throws IOException {
        RangeDeletions deletions = new RangeDeletions();
        int hash = Keys.hash(key);
        for (int age = 0; age < layers.size(); age++) {
            SstReader layer = layers.get(age);
            if (layer.layer().run().family() != ColumnFamily.ENTRIES) {
                continue;
            }

            if (layer.layer().slice().contains(hash)
                    && CellNames.compare(layer.root().names().ceiling(RangeDeletions.START), RangeDeletions.END) < 0) {
                Lookup lookup = Lookup.of(new PageQuery(key, RangeDeletions.START, RangeDeletions.END, 1));
                KeyScan scan = new KeyScan(layer, age, lookup);
                for (boolean more = scan.seek(); more && RangeDeletions.isOne(scan.cell); more = scan.nextCell()) {
                    deletions.add(scan.cell, age);
                }
            }
        }
        return deletions;
    }
}
