package dev.tidewater.baselayer;

import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.rocksdb.RocksDBException;

/** Puts a snapshot's sections in order, so that RocksDB can ingest a file and skip its memtable and its log. */
final class SortedCells {
    interface Sink {
        /** The prefix is the same array for all of a key's cells. */
        void add(byte[] prefix, CellReader cell) throws RocksDBException;
    }

    private record Group(int hash, byte[] prefix, int age, byte[] section, int start, int length) {}

    private record Cursor(CellReader cell, int age) {}

    private SortedCells() {}

    /** Rows start with the hash, so that a slice is one stretch of rows. */
    static byte[] prefixOf(int hash, byte[] key, int start, int length) {
        return new ByteWriter(length + 16)
                .writeInt(hash)
                .writeVarLong(length)
                .write(key, start, length)
                .toArray();
    }

    static void visit(List<byte[]> sections, Sink sink) throws RocksDBException {
        List<Group> groups = sorted(sections);
        PriorityQueue<Cursor> cursors = new PriorityQueue<>((left, right) -> {
            int order = left.cell().compareTo(right.cell());
            return order != 0 ? order : Integer.compare(left.age(), right.age());
        });
        int next = 0;
        while (next < groups.size()) {
            byte[] prefix = groups.get(next).prefix();
            while (next < groups.size() && Arrays.equals(groups.get(next).prefix(), prefix)) {
                Group group = groups.get(next++);
                CellReader cell = new CellReader().reset(group.section(), group.start(), group.length());
                advance(new Cursor(cell, group.age()), cursors);
            }
            drain(prefix, cursors, sink);
        }
    }

    private static List<Group> sorted(List<byte[]> sections) {
        List<Group> groups = new ArrayList<>();
        Groups at = new Groups();
        for (byte[] section : sections) {
            for (at.reset(section, 0, section.length); at.next(); ) {
                byte[] prefix = prefixOf(at.hash(), section, at.keyStart(), at.keyLength());
                groups.add(new Group(at.hash(), prefix, -groups.size(), section, at.cellsStart(), at.cellsLength()));
            }
        }
        long[] order = new long[groups.size()];
        Arrays.setAll(order, i -> ((long) groups.get(i).hash() << Integer.SIZE) | i);
        Arrays.sort(order);
        List<Group> sorted = new ArrayList<>(order.length);
        for (long entry : order) {
            sorted.add(groups.get((int) entry));
        }
        // Only keys whose hashes collide are still out of order, so this is one pass.
        sorted.sort((left, right) -> Arrays.compareUnsigned(left.prefix(), right.prefix()));
        return sorted;
    }

    private static void drain(byte[] prefix, PriorityQueue<Cursor> cursors, Sink sink) throws RocksDBException {
        while (!cursors.isEmpty()) {
            Cursor newest = cursors.remove();
            sink.add(prefix, newest.cell());
            while (!cursors.isEmpty() && cursors.element().cell().compareTo(newest.cell()) == 0) {
                advance(cursors.remove(), cursors);
            }
            advance(newest, cursors);
        }
    }

    private static void advance(Cursor cursor, PriorityQueue<Cursor> cursors) {
        if (cursor.cell().next()) {
            cursors.add(cursor);
        }
    }
}
