package dev.tidewater.engine.storage.cell;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stretches of one key's names that have been deleted whole, each with the age of the newest deletion that covers it.
 *
 * <p>A range deletion is stored as a cell with no value, whose name holds its bounds and sorts before all others. It deletes
 * what older groups and layers have; the cells beside it are newer. It never covers a cell that is a whole state, since those
 * are in runs of their own.
 */
@SuppressWarnings("MutablePublicArray") // No array in the engine changes once it is shared.
public final class RangeDeletions {
    /** The state to which their cells belong. A job cannot use this name. */
    public static final String STATE = "\u0001";

    public static final byte[] START = CellNames.startOf(STATE);
    public static final byte[] END = CellNames.endOfState(START);

    /** The names from one up to but not including another. A lower age is newer. */
    public record Stretch(byte[] from, byte[] until, int age) {}

    private final TreeMap<byte[], Stretch> stretches = new TreeMap<>(CellNames::compare);

    public static boolean isOne(CellReader cell) {
        return cell.nameLength() > START.length && cell.name()[0] == START[0] && cell.name()[1] == START[1];
    }

    public boolean isEmpty() {
        return stretches.isEmpty();
    }

    public void clear() {
        stretches.clear();
    }

    /** Adds the one that a reader stands on. */
    public void add(CellReader cell, int age) {
        ByteReader in = new ByteReader(cell.name(), START.length, cell.nameLength() - START.length);
        byte[] from = in.readSized();
        add(from, Arrays.copyOfRange(cell.name(), in.position(), cell.nameLength()), age);
    }

    public void add(byte[] from, byte[] until, int age) {
        byte[] at = from;
        while (CellNames.compare(at, until) < 0) {
            Stretch old = covering(at);
            Stretch next = old == null ? after(at) : null;
            byte[] end = CellNames.earlier(until, old != null ? old.until() : next != null ? next.from() : until);
            if (old == null || age < old.age()) {
                if (old != null) {
                    put(old.from(), at, old.age());
                    put(end, old.until(), old.age());
                }
                put(at, end, age);
            }
            joinAt(at);
            at = end;
        }
        joinAt(until);
    }

    /** A call that drains a list adds one stretch after another, and each later read would walk them all. */
    private void joinAt(byte[] name) {
        Stretch left = before(name);
        Stretch right = stretches.get(name);
        if (left != null && right != null && left.age() == right.age() && Arrays.equals(left.until(), name)) {
            stretches.remove(name);
            put(left.from(), right.until(), left.age());
        }
    }

    public @Nullable Stretch covering(byte[] name) {
        Stretch stretch = valueOf(stretches.floorEntry(name));
        return stretch != null && CellNames.compare(name, stretch.until()) < 0 ? stretch : null;
    }

    /** The first that starts after a name. */
    public @Nullable Stretch after(byte[] name) {
        return valueOf(stretches.higherEntry(name));
    }

    /** The last that starts before a name. */
    public @Nullable Stretch before(byte[] name) {
        return valueOf(stretches.lowerEntry(name));
    }

    /** What they cover together, in order, with those that touch made one. */
    public List<Stretch> union() {
        List<Stretch> union = new ArrayList<>();
        for (Stretch stretch : stretches.values()) {
            boolean touches = !union.isEmpty() && Arrays.equals(union.getLast().until(), stretch.from());
            union.add(new Stretch(touches ? union.removeLast().from() : stretch.from(), stretch.until(), 0));
        }
        return union;
    }

    /** The names of the cells that store the union, in order. */
    public List<byte[]> names() {
        List<byte[]> names = new ArrayList<>();
        for (Stretch stretch : union()) {
            names.add(new ByteWriter(64)
                    .write(START)
                    .writeSized(stretch.from())
                    .write(stretch.until())
                    .toArray());
        }
        names.sort(CellNames::compare);
        return names;
    }

    private void put(byte[] from, byte[] until, int age) {
        if (CellNames.compare(from, until) < 0) {
            stretches.put(from, new Stretch(from, until, age));
        }
    }

    private static @Nullable Stretch valueOf(Map.@Nullable Entry<byte[], Stretch> entry) {
        return entry == null ? null : entry.getValue();
    }
}
