package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.Arrays;

/** A set of key hashes that is filled first and searched later. It sorts only when its array is full, or when it is read. */
final class KeyHashes {
    private int[] hashes = new int[16];
    private int size;
    private boolean sorted = true;

    static KeyHashes decode(byte[] bytes) {
        KeyHashes set = new KeyHashes();
        ByteReader in = new ByteReader(bytes);
        int hash = 0;
        while (in.remaining() > 0) {
            hash += in.readVarInt();
            set.add(hash);
        }
        return set;
    }

    byte[] encode() {
        sort();
        ByteWriter out = new ByteWriter(3 * size);
        for (int i = 0; i < size; i++) {
            out.writeVarLong(hashes[i] - (i == 0 ? 0 : hashes[i - 1]));
        }
        return out.toArray();
    }

    void add(int hash) {
        if (size == hashes.length) {
            sort();
            hashes = Arrays.copyOf(hashes, Math.max(hashes.length, 2 * size));
        }
        sorted &= size == 0 || hashes[size - 1] < hash;
        hashes[size++] = hash;
    }

    boolean contains(int hash) {
        sort();
        return Arrays.binarySearch(hashes, 0, size, hash) >= 0;
    }

    /** Repeats may make this up to twice the true size. */
    int roughSize() {
        return size;
    }

    private void sort() {
        if (sorted) {
            return;
        }
        Arrays.sort(hashes, 0, size);
        int distinct = 1;
        for (int i = 1; i < size; i++) {
            if (hashes[i] != hashes[distinct - 1]) {
                hashes[distinct++] = hashes[i];
            }
        }
        size = distinct;
        sorted = true;
    }
}
