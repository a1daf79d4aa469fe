package dev.tidewater.engine.run;

import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.keyspace.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sorts the groups of some sections by key, without moving their bytes, and writes them as a run. */
final class Fold {
    private static final int GROUPS_PER_TOUCH = 64;
    private static final int CACHE_LINE_BYTES = 64;

    private final List<byte[]> sections;

    /** For each group, its hash in the high half and its number in the low half. */
    private long[] order = new long[256];

    /** By a group's number, its section in the high half and its offset in the low half. */
    private long[] places = new long[256];

    private int count;
    private final List<OneGroup> sources = new ArrayList<>();

    /** Only keeps the compiler from dropping the reads that {@link #touch} makes. */
    int touched;

    Fold(List<byte[]> oldestFirst, Family family, Slice slice) {
        sections = List.copyOf(oldestFirst);
        Groups group = new Groups();
        CellReader cell = new CellReader();
        for (int section = 0; section < sections.size(); section++) {
            byte[] bytes = sections.get(section);
            group.reset(bytes, 0, bytes.length);
            for (int offset = 0; group.next(); offset = group.cellsStart() + group.cellsLength()) {
                if (slice.contains(group.hash()) && holds(group, family, cell)) {
                    add(group.hash(), section, offset);
                }
            }
        }
        Arrays.sort(order, 0, count);
    }

    private static boolean holds(Groups group, Family family, CellReader cell) {
        for (cell.reset(group); cell.next(); ) {
            if (family.holds(cell)) {
                return true;
            }
        }
        return false;
    }

    private void add(int hash, int section, int offset) {
        if (count == order.length) {
            order = Arrays.copyOf(order, count * 2);
            places = Arrays.copyOf(places, count * 2);
        }
        order[count] = pair(hash, count);
        places[count] = pair(section, offset);
        count++;
    }

    void writeTo(RunWriter out) throws IOException {
        int next = 0;
        while (next < count) {
            int first = next;
            for (; next < count && high(order[next]) == high(order[first]); next++) {
                if (next % GROUPS_PER_TOUCH == 0) {
                    touch(next, Math.min(count, next + GROUPS_PER_TOUCH));
                }
                open(next - first, (int) order[next]);
            }
            writeOneHash(sources.subList(0, next - first), out);
        }
    }

    /** In the order of keys, groups lie all over main memory. This lets the processor wait for many at once. */
    private void touch(int from, int until) {
        for (int i = from; i < until; i++) {
            long place = places[(int) order[i]];
            byte[] section = sections.get(high(place));
            touched += section[(int) place] + section[Math.min((int) place + CACHE_LINE_BYTES, section.length - 1)];
        }
    }

    private void open(int slot, int number) {
        if (slot == sources.size()) {
            sources.add(new OneGroup());
        }
        OneGroup source = sources.get(slot);
        byte[] section = sections.get(high(places[number]));
        int offset = (int) places[number];
        source.group.reset(section, offset, section.length - offset).next();
        source.age = count - number;
    }

    /** Nearly always one key, but hashes do collide. */
    private static void writeOneHash(List<OneGroup> groups, RunWriter out) throws IOException {
        if (groups.size() > 1) {
            groups.sort((left, right) -> Key.compare(left.group, right.group));
        }
        int next = 0;
        while (next < groups.size()) {
            int first = next++;
            Key key = Key.of(groups.get(first).group);
            while (next < groups.size() && key.compareTo(groups.get(next).group) == 0) {
                next++;
            }
            out.write(key, groups.subList(first, next));
        }
    }

    private static long pair(int high, int low) {
        return ((long) high << Integer.SIZE) | low;
    }

    private static int high(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }

    private static final class OneGroup extends CellSource {
        @Override
        boolean nextGroup() {
            return false;
        }

        @Override
        boolean isOfOneFamily() {
            return false;
        }
    }
}
