package dev.tidewater.engine.storage.cell;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Some of a key's pages in one array.
 *
 * @param pages for each page its two bounds, each as what it does not share with the bound before, and then its cells
 */
public record PackedKey(@Field(1) byte[] key, @Field(2) byte[] pages) {
    /** Takes each page as its two bounds and then its cells. It can be used again. */
    public static final class Builder {
        private final ByteWriter out;
        private final ByteWriter lastBound = new ByteWriter(32);

        public Builder(int capacity) {
            out = new ByteWriter(capacity);
        }

        public void clear() {
            out.truncate(0);
            lastBound.truncate(0);
        }

        public void addBound(byte[] bytes, int start, int length) {
            int most = Math.min(lastBound.size(), length);
            int shared = 0;
            while (shared < most && lastBound.array()[shared] == bytes[start + shared]) {
                shared++;
            }
            out.writeVarLong(shared).writeVarLong(length - shared).write(bytes, start + shared, length - shared);
            lastBound.truncate(shared);
            lastBound.write(bytes, start + shared, length - shared);
        }

        public void addCells(byte[] cells, int start, int length) {
            out.writeVarLong(length).write(cells, start, length);
        }

        public int size() {
            return out.size();
        }

        public PackedKey build(byte[] key) {
            return new PackedKey(key, out.toArray());
        }
    }

    public static PackedKey of(byte[] key, List<Page> pages) {
        int mostBytes = 0;
        for (Page page : pages) {
            mostBytes += page.from().length + page.until().length + page.cells().length + 2 * Long.BYTES;
        }
        Builder out = new Builder(mostBytes);
        for (Page page : pages) {
            out.addBound(page.from(), 0, page.from().length);
            out.addBound(page.until(), 0, page.until().length);
            out.addCells(page.cells(), 0, page.cells().length);
        }
        return out.build(key);
    }

    /** About what they take in a message. */
    public static int bytesOf(List<PackedKey> keys) {
        int bytes = 0;
        for (PackedKey key : keys) {
            bytes += key.key.length + key.pages.length + Long.BYTES;
        }
        return bytes;
    }

    public List<Page> unpack() {
        return unpack(new ByteReader(pages));
    }

    /** For pages that lie in a larger array. */
    public static List<Page> unpack(ByteReader in) {
        List<Page> unpacked = new ArrayList<>();
        byte[] last = CellNames.FIRST;
        while (in.remaining() > 0) {
            byte[] from = readBound(in, last);
            last = readBound(in, from);
            unpacked.add(new Page(from, last, in.readSized()));
        }
        return unpacked;
    }

    private static byte[] readBound(ByteReader in, byte[] before) {
        int shared = in.readVarInt();
        int suffix = in.readVarInt();
        int suffixStart = in.skip(suffix);
        if (shared > before.length) {
            throw new MalformedException("a page's bound shares more than the bound before it has");
        }
        byte[] bound = Arrays.copyOf(before, shared + suffix);
        System.arraycopy(in.array(), suffixStart, bound, shared, suffix);
        return bound;
    }
}
