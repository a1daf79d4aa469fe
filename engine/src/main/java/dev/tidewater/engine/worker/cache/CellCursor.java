package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.RangeDeletions.Stretch;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Walks over a key's cells between two names, as one call sees them: its own writes over the stored cells. It loads a page only
 * when it comes to it. If the call writes on the way, it must be told to find its place again.
 */
abstract sealed class CellCursor {
    final StateAccess access;
    final WriteSet writes;
    final int loadBytes;

    /** The names that are still to be visited. */
    byte[] from;

    byte[] until;

    /** The cell that it stands on. The arrays are good until it moves. */
    byte[] name = CellNames.FIRST;

    int nameLength;
    byte[] value = CellNames.FIRST;
    int valueStart;
    int valueLength;

    /** The next of the call's own writes. */
    int write;

    private int writesVersion;

    private CellCursor(StateAccess access, byte[] from, byte[] until, int loadBytes) {
        this.loadBytes = loadBytes;
        this.access = access;
        this.writes = access.writes();
        this.from = from;
        this.until = until;
    }

    static CellCursor of(StateAccess access, byte[] from, byte[] until, boolean descending, int loadBytes) {
        CellCursor cursor =
                descending ? new Backward(access, from, until, loadBytes) : new Forward(access, from, until, loadBytes);
        cursor.restartAfter(null);
        return cursor;
    }

    /** Whether the call has written since it moved, so that the cell it stands on may have changed. */
    final boolean isOutOfDate() {
        return writesVersion != writes.version();
    }

    /** Finds its place again: just after a cell that has been visited, or at the start. */
    final void restartAfter(byte @Nullable [] visited) {
        if (visited != null) {
            pass(visited);
        }
        writesVersion = writes.version();
        restart();
    }

    /** Narrows the names that are still to be visited. */
    abstract void pass(byte[] cellName);

    abstract void restart();

    /** Moves to the next cell, if there is one. It must not be out of date. */
    abstract boolean next();

    /** A reader whose remaining cells are the very next ones, if there is one. Whoever takes it must read it to its end. */
    @Nullable
    CellReader restOfPage() {
        return null;
    }

    final boolean standOnWrite(int index) {
        byte[] written = writes.value(index);
        if (written != null) {
            standOn(writes.name(index), writes.name(index).length, written, 0, written.length);
        }
        return written != null;
    }

    final void standOn(byte[] newName, int newNameLength, byte[] newValue, int start, int length) {
        // They seldom change, and storing a reference costs a barrier.
        if (name != newName || value != newValue) {
            name = newName;
            value = newValue;
        }
        nameLength = newNameLength;
        valueStart = start;
        valueLength = length;
        access.onCellRead(length);
    }

    private static final class Forward extends CellCursor {
        private final CellReader reader = new CellReader();

        /** Where the stored cells go on after those that the reader has. */
        private byte[] readUntil = CellNames.FIRST;

        private boolean inPage;

        /** Whether the reader's page has names beyond {@link #readUntil}. */
        private boolean pageGoesOn;

        /** Whether the reader stands on a cell that has yet to be visited. */
        private boolean hasStored;

        private boolean isPlace;

        Forward(StateAccess access, byte[] from, byte[] until, int loadBytes) {
            super(access, from, until, loadBytes);
            this.isPlace = CellNames.stateLength(from, from.length) < from.length;
        }

        @Override
        void pass(byte[] cellName) {
            from = CellNames.after(cellName);
        }

        @Override
        void restart() {
            readUntil = from;
            inPage = false;
            hasStored = false;
            write = writes.ceiling(from);
        }

        @Override
        boolean next() {
            // The usual step of a long walk, kept small enough to be compiled into its caller.
            if (restOfPage() != null) {
                if (reader.next()) {
                    return standOnStored();
                }
                inPage = false;
            }
            return nextOfBoth();
        }

        @Override
        @Nullable
        CellReader restOfPage() {
            return inPage && !hasStored && !pageGoesOn && write >= writes.size() ? reader : null;
        }

        private boolean standOnStored() {
            standOn(reader.name(), reader.nameLength(), reader.array(), reader.valueStart(), reader.valueLength());
            return true;
        }

        private boolean nextOfBoth() {
            while (true) {
                hasStored = hasStored || findStored();
                boolean hasWrite = write < writes.size() && CellNames.compare(writes.name(write), until) < 0;
                int order = !hasWrite ? -1 : !hasStored ? 1 : reader.compareTo(writes.name(write));
                if (order < 0) {
                    boolean found = hasStored;
                    hasStored = false;
                    return found && standOnStored();
                }
                hasStored &= order > 0;
                if (standOnWrite(write++)) {
                    return true;
                }
            }
        }

        private boolean findStored() {
            inPage = inPage && reader.next() && (!pageGoesOn || reader.compareTo(readUntil) < 0);
            while (!inPage && CellNames.compare(readUntil, until) < 0) {
                byte[] at = readUntil;
                Stretch deleted = writes.deletionCovering(at);
                if (deleted != null) {
                    readUntil = deleted.until();
                    continue;
                }
                byte[] end = writes.nextDeletionOr(at, until);
                CachedPage page = access.pageAt(at, end, loadBytes);
                pageGoesOn = CellNames.compare(end, page.until) < 0;
                readUntil = pageGoesOn ? end : page.until;
                inPage = access.seek(reader, page, at, isPlace) && reader.compareTo(readUntil) < 0;
                isPlace = false;
            }
            return inPage;
        }
    }

    private static final class Backward extends CellCursor {
        private record Cell(byte[] name, byte[] array, int start, int length) {}

        /** Cells can only be decoded forwards, so those of one page are gathered, and then taken from the end. */
        private final List<Cell> stored = new ArrayList<>();

        private byte[] readFrom = CellNames.FIRST;

        Backward(StateAccess access, byte[] from, byte[] until, int loadBytes) {
            super(access, from, until, loadBytes);
        }

        @Override
        void pass(byte[] cellName) {
            until = cellName;
        }

        @Override
        void restart() {
            readFrom = until;
            stored.clear();
            write = writes.ceiling(until) - 1;
        }

        @Override
        boolean next() {
            while (true) {
                while (stored.isEmpty() && CellNames.compare(from, readFrom) < 0) {
                    gather();
                }
                boolean hasWrite = write >= 0 && CellNames.compare(writes.name(write), from) >= 0;
                if (!hasWrite && stored.isEmpty()) {
                    return false;
                }
                int order = !hasWrite
                        ? 1
                        : stored.isEmpty()
                                ? -1
                                : CellNames.compare(stored.getLast().name(), writes.name(write));
                if (order > 0) {
                    Cell cell = stored.removeLast();
                    standOn(cell.name(), cell.name().length, cell.array(), cell.start(), cell.length());
                    return true;
                }
                if (order == 0) {
                    stored.removeLast();
                }
                if (standOnWrite(write--)) {
                    return true;
                }
            }
        }

        private void gather() {
            byte[] end = readFrom;
            Stretch deleted = writes.deletionBefore(end);
            if (deleted != null && CellNames.compare(end, deleted.until()) <= 0) {
                readFrom = deleted.from();
                return;
            }
            byte[] start = deleted == null ? from : CellNames.later(from, deleted.until());
            CachedPage page = access.pageBefore(start, end, loadBytes);
            readFrom = CellNames.later(start, page.from);
            CellReader reader = new CellReader();
            for (boolean more = access.seek(reader, page, readFrom, false);
                    more && reader.compareTo(end) < 0;
                    more = reader.next()) {
                stored.add(new Cell(reader.copyName(), reader.array(), reader.valueStart(), reader.valueLength()));
            }
        }
    }
}
