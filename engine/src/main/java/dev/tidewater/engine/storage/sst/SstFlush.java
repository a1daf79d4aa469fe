package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Sorts the groups of some sections by key, without moving their bytes, and writes them as a run of each family. */
final class SstFlush {
    private interface OfKey {
        void take(Key key, List<OneGroup> groups) throws IOException;
    }

    /** The sources stand on their groups, and are valid only during the call. */
    interface KeyVisitor {
        void visit(Key key, List<? extends CellSource> sources) throws IOException;
    }

    /** An open group takes ten times the memory of a small one's bytes, and a hot key can have millions. */
    static final int MAX_OPEN_GROUPS = 4096;

    /** Each open group also has a copy of its longest name. */
    private static final int MAX_OPEN_NAME_BYTES = 4 << 20;

    /** So few may be open whatever their names are. */
    private static final int FEW_GROUPS = 32;

    /** Enough for a hash and two lengths. */
    private static final int GROUP_HEADER_BYTES = 16;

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

    SstFlush(List<byte[]> oldestFirst, Slice slice) {
        sections = List.copyOf(oldestFirst);
        Groups group = new Groups();
        for (int section = 0; section < sections.size(); section++) {
            byte[] bytes = sections.get(section);
            group.reset(bytes, 0, bytes.length);
            for (int offset = 0; group.next(); offset = group.cellsStart() + group.cellsLength()) {
                if (slice.contains(group.hash())) {
                    add(group.hash(), section, offset);
                }
            }
        }
        Arrays.sort(order, 0, count);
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

    /** Each writer takes the cells of its own family. */
    void writeTo(SstWriter... writers) throws IOException {
        forEachKeyWhile(() -> true, (key, live) -> {
            for (SstWriter out : writers) {
                out.write(key, live);
            }
        });
    }

    /** Goes through the keys in order. It asks whether to go on before each hash. */
    void forEachKeyWhile(BooleanSupplier goesOn, KeyVisitor visitor) throws IOException {
        OfKey visit = (key, groups) -> visitor.visit(key, withoutOverwritten(groups));
        int next = 0;
        while (next < count && goesOn.getAsBoolean()) {
            int first = next;
            while (next < count && high(order[next]) == high(order[first])) {
                next++;
            }
            int mostOpen = next - first <= FEW_GROUPS ? FEW_GROUPS : mostOpenOf(first, next);
            forEachKey(next - first <= mostOpen ? open(first, next) : condense(first, next, mostOpen), visit);
        }
    }

    private int mostOpenOf(int from, int until) {
        Groups group = new Groups();
        CellReader cell = new CellReader();
        int longestName = MAX_OPEN_NAME_BYTES / MAX_OPEN_GROUPS;
        for (int next = from; next < until; next++) {
            moveTo((int) order[next], group);
            for (cell.reset(group); group.cellsLength() > longestName && cell.next(); ) {
                longestName = Math.max(longestName, cell.nameLength());
            }
        }
        return Math.max(FEW_GROUPS, MAX_OPEN_NAME_BYTES / longestName);
    }

    /** A key mostly writes the same cells again and again, and then its last group needs no merge with the others. */
    private static List<OneGroup> withoutOverwritten(List<OneGroup> oldestFirst) {
        Groups last = oldestFirst.getLast().group;
        int first = 0;
        while (first < oldestFirst.size() - 1 && last.beginsWithNamesOf(oldestFirst.get(first).group)) {
            first++;
        }
        return first == 0 ? oldestFirst : oldestFirst.subList(first, oldestFirst.size());
    }

    /** Merges each stretch of one hash's groups into one group for each key, which has the stretch's age. */
    private List<OneGroup> condense(int from, int until, int mostOpen) throws IOException {
        List<OneGroup> condensed = new ArrayList<>();
        CellMerge merge = new CellMerge();
        CellWriter cells = new CellWriter();
        for (int first = from; first < until; first += mostOpen) {
            forEachKey(open(first, Math.min(until, first + mostOpen)), (_, groups) -> {
                OneGroup any = groups.getFirst();
                mergeInto(cells, merge, groups);
                byte[] key = Arrays.copyOfRange(
                        any.group.array(), any.group.keyStart(), any.group.keyStart() + any.group.keyLength());
                ByteWriter bytes = new ByteWriter(key.length + cells.size() + GROUP_HEADER_BYTES);
                Groups.write(bytes, any.group.hash(), key, cells);
                OneGroup merged = new OneGroup();
                merged.group.reset(bytes.array(), 0, bytes.size()).next();
                merged.age = any.age;
                condensed.add(merged);
            });
        }
        return condensed;
    }

    /** Deletions of both kinds are kept, for the older groups. */
    private static void mergeInto(CellWriter cells, CellMerge merge, List<OneGroup> groups) throws IOException {
        cells.clear();
        merge.begin();
        for (OneGroup source : groups) {
            source.enterGroup();
            if (source.nextCell()) {
                merge.add(source);
            }
        }
        for (byte[] name : merge.deletions().names()) {
            cells.add(name, name.length, name, 0, 0);
        }
        for (CellReader cell = merge.next(); cell != null; cell = merge.next()) {
            cells.add(cell);
        }
    }

    private List<OneGroup> open(int from, int until) {
        for (int next = from; next < until; next++) {
            if (next % GROUPS_PER_TOUCH == 0) {
                touch(next, Math.min(count, next + GROUPS_PER_TOUCH));
            }
            openIn(next - from, (int) order[next]);
        }
        return sources.subList(0, until - from);
    }

    /** In the order of keys, groups lie all over main memory. This lets the processor wait for many at once. */
    private void touch(int from, int until) {
        for (int i = from; i < until; i++) {
            long place = places[(int) order[i]];
            byte[] section = sections.get(high(place));
            touched += section[(int) place] + section[Math.min((int) place + CACHE_LINE_BYTES, section.length - 1)];
        }
    }

    private void openIn(int slot, int number) {
        if (slot == sources.size()) {
            sources.add(new OneGroup());
        }
        OneGroup source = sources.get(slot);
        moveTo(number, source.group);
        source.age = count - number;
    }

    private void moveTo(int number, Groups cursor) {
        byte[] section = sections.get(high(places[number]));
        int offset = (int) places[number];
        cursor.reset(section, offset, section.length - offset).next();
    }

    /** Nearly always one key, but hashes do collide. */
    private static void forEachKey(List<OneGroup> groups, OfKey action) throws IOException {
        if (areOfOneKey(groups)) {
            action.take(Key.of(groups.getFirst().group), groups);
            return;
        }
        groups.sort((left, right) -> Key.compare(left.group, right.group));
        int next = 0;
        while (next < groups.size()) {
            int first = next++;
            Key key = Key.of(groups.get(first).group);
            while (next < groups.size() && key.compareTo(groups.get(next).group) == 0) {
                next++;
            }
            action.take(key, groups.subList(first, next));
        }
    }

    private static boolean areOfOneKey(List<OneGroup> groups) {
        for (int i = 1; i < groups.size(); i++) {
            if (Key.compare(groups.getFirst().group, groups.get(i).group) != 0) {
                return false;
            }
        }
        return true;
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
