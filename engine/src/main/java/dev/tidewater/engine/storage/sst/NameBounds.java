package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The first and last cell name that each state has anywhere in a run. Sub-keys often follow time, and then each run has
 * its own stretch of them, so a read of one old cell can pass over nearly all runs. Deletions are bounded apart, since a map
 * that grows at one end is often trimmed at the other. A run with very many states says nothing about any.
 *
 * @param states in order, and not overlapping
 */
record NameBounds(List<Bounds> states) {
    private static final int MAX_STATES = 32;

    record Bounds(byte[] first, byte[] last) {
        /** Slightly wider ones in place of long names, since every read needs the root in memory. */
        Bounds shortened() {
            return new Bounds(CellNames.separator(CellNames.FIRST, first), shortBoundAbove(last));
        }

        private static byte[] shortBoundAbove(byte[] name) {
            for (int i = CellNames.USUAL_BYTES; i < name.length; i++) {
                if (name[i] != (byte) 0xFF) {
                    byte[] bound = Arrays.copyOf(name, i + 1);
                    bound[i]++;
                    return bound;
                }
            }
            return name;
        }
    }

    static NameBounds decode(ByteReader in) {
        List<Bounds> states = new ArrayList<>();
        int count = in.readVarInt();
        if (count > MAX_STATES) {
            throw new MalformedException("it lists the bounds of " + count + " states");
        }
        for (int i = 0; i < count; i++) {
            states.add(new Bounds(in.readSized(), in.readSized()));
        }
        return new NameBounds(states);
    }

    /** A name, not before {@code from}, before which the run has no cell from there on. */
    byte[] ceiling(byte[] from) {
        for (Bounds state : states) {
            if (CellNames.compare(from, state.last()) <= 0) {
                return CellNames.compare(from, state.first()) < 0 ? state.first() : from;
            }
        }
        return states.isEmpty() ? from : CellNames.LAST;
    }

    /** False if the run surely has no cell from one name up to but not including another. */
    boolean mayHold(byte[] from, byte[] until) {
        return CellNames.compare(ceiling(from), until) < 0;
    }

    /** Need only be shown the first and last of each row of cells that are of one state, and all deletions or none. */
    static final class Builder {
        private final List<Bounds> written = new ArrayList<>();
        private final List<Bounds> deleted = new ArrayList<>();
        private boolean tooMany;

        void add(byte[] name, int length, boolean isDeletion) {
            List<Bounds> states = isDeletion ? deleted : written;
            int stateLength = CellNames.stateLength(name, length);
            for (int i = 0; i < states.size(); i++) {
                Bounds state = states.get(i);
                if (CellNames.stateLength(state.first(), state.first().length) == stateLength
                        && Arrays.equals(name, 0, stateLength, state.first(), 0, stateLength)) {
                    if (Arrays.compareUnsigned(name, 0, length, state.first(), 0, state.first().length) < 0) {
                        states.set(i, new Bounds(Arrays.copyOf(name, length), state.last()));
                    } else if (Arrays.compareUnsigned(name, 0, length, state.last(), 0, state.last().length) > 0) {
                        states.set(i, new Bounds(state.first(), Arrays.copyOf(name, length)));
                    }
                    return;
                }
            }
            tooMany |= states.size() == MAX_STATES;
            if (!tooMany) {
                states.add(new Bounds(Arrays.copyOf(name, length), Arrays.copyOf(name, length)));
            }
        }

        void writeTo(ByteWriter out) {
            List<Bounds> union = union();
            List<Bounds> listed = tooMany || union.size() > MAX_STATES ? List.of() : union;
            out.writeVarLong(listed.size());
            listed.forEach(state -> out.writeSized(state.first()).writeSized(state.last()));
        }

        private List<Bounds> union() {
            List<Bounds> all = new ArrayList<>(written);
            all.addAll(deleted);
            all.replaceAll(Bounds::shortened);
            all.sort(Comparator.comparing(Bounds::first, CellNames::compare));
            List<Bounds> union = new ArrayList<>();
            for (Bounds next : all) {
                if (union.isEmpty() || CellNames.compare(union.getLast().last(), next.first()) < 0) {
                    union.add(next);
                } else {
                    Bounds overlapped = union.removeLast();
                    union.add(new Bounds(overlapped.first(), CellNames.later(overlapped.last(), next.last())));
                }
            }
            return union;
        }
    }
}
