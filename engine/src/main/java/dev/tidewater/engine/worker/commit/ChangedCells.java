package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.call.Emitted;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes one epoch's writes into its backend, and into the groups that the next commit will hold. A key that writes the
 * same cells again overwrites its previous group, so a hot key costs the journal no more than a cold one; and if its only
 * write is a value that came unencoded, the key just holds it until the commit is sealed.
 */
public final class ChangedCells {
    /** Buffers that one call's writes have grown past this are not kept, since each range has its own and no budget counts them. */
    private static final int MAX_KEPT_BYTES = 512 << 10;

    /** Nor are those that groups of this size have helped to grow, as those of long keys do. */
    private static final int LARGE_GROUP_BYTES = 8 << 10;

    private record Uncounted(long number, TouchedKeys keys) {}

    private final StateBackend backend;
    private final CommitDraft draft;
    private final List<KeyHandle> holders = new ArrayList<>();
    private final Groups oldGroup = new Groups();

    /** The commits that have calls of this range and do not count yet, oldest first. */
    private final Deque<Uncounted> uncounted = new ArrayDeque<>();

    private @Nullable Uncounted newest;
    private @Nullable TouchedKeys spare;
    private ByteWriter groups = new ByteWriter(256);
    private CellWriter cells = new CellWriter();
    private boolean hasLargeGroup;

    public ChangedCells(StateBackend backend, CommitDraft draft) {
        this.backend = backend;
        this.draft = draft;
    }

    /** Adds one call's writes. */
    public void add(KeyHandle key, WriteSet writes) {
        TouchedKeys keys = touchedNow();
        int entry = keys.add(key);
        boolean wasHolding = key.isHolding();
        int heldBytes = writes.leaveWith(key);
        if (heldBytes >= 0 && !wasHolding) {
            holders.add(key);
            draft.reserve(heldBytes + key.bytes().length);
        }
        if (heldBytes < 0 && !writes.isEmpty()) {
            keys.setGroupAt(entry, write(key, writes, keys.groupAt(entry)));
        }
    }

    /** Adds the records that the same call emitted. An upsert may overwrite the key's last. */
    public void addOutputs(KeyHandle key, List<Emitted> emitted) {
        TouchedKeys keys = touchedNow();
        int entry = keys.add(key);
        long upsert = draft.addOutputs(key.bytes(), emitted, keys.upsertAt(entry));
        // A key that has not written is not known to be hot.
        keys.setUpsertAt(entry, keys.groupAt(entry) >= 0 || key.isHolding() ? upsert : draft.settle(upsert));
    }

    /** Whether a key has already written in this commit, and there is room to set aside for what it leaves unencoded. */
    public boolean mayPutOffEncoding(KeyHandle key) {
        return groupOf(key) >= 0 && draft.hasRoomForUnencoded();
    }

    /** The commit that holds a key's last call, or 0 if that is known to count. */
    public long lastCommitOf(KeyHandle key) {
        for (Uncounted commit : uncounted.reversed()) {
            if (commit.keys().find(key) != TouchedKeys.NONE) {
                return commit.number();
            }
        }
        return 0;
    }

    public void onCounted(long commit) {
        while (!uncounted.isEmpty() && uncounted.getFirst().number() <= commit) {
            spare = uncounted.removeFirst().keys();
            spare.clear();
        }
    }

    public boolean isEmpty() {
        return groups.size() == 0 && holders.isEmpty();
    }

    public byte[] drain() {
        for (KeyHandle key : holders) {
            if (key.isHolding()) {
                write(key, new WriteSet(), groupOf(key));
            }
        }
        holders.clear();
        byte[] bytes = groups.toArray();
        groups.clear();
        if (cells.array().length > MAX_KEPT_BYTES || (hasLargeGroup && groups.array().length > MAX_KEPT_BYTES)) {
            groups = new ByteWriter(256);
            cells = new CellWriter();
            oldGroup.reset(groups.array(), 0, 0);
        }
        hasLargeGroup = false;
        return bytes;
    }

    long bufferBytes() {
        return (long) groups.array().length + cells.array().length;
    }

    private TouchedKeys touchedNow() {
        Uncounted commit = newest;
        if (commit == null || commit.number() != draft.number()) {
            commit = new Uncounted(draft.number(), spare == null ? new TouchedKeys() : spare);
            uncounted.add(commit);
            newest = commit;
            spare = null;
        }
        return commit.keys();
    }

    /** Where a key's last group is in this commit, or -1. */
    private int groupOf(KeyHandle key) {
        if (newest == null || newest.number() != draft.number()) {
            return -1;
        }
        int entry = newest.keys().find(key);
        return entry == TouchedKeys.NONE ? -1 : newest.keys().groupAt(entry);
    }

    /** Returns where the key's last group now is. */
    private int write(KeyHandle key, WriteSet writes, int previous) {
        writes.encodeAllOf(key);
        backend.apply(key, writes, draft.number());
        int position = groups.size();
        cells.clear();
        writes.writeTo(cells);
        Groups.write(groups, key.hash(), key.bytes(), cells);
        hasLargeGroup |= groups.size() - position > LARGE_GROUP_BYTES;
        if (previous >= 0 && isSuperseded(previous) && groups.overwrite(previous, position, cells.size())) {
            return previous;
        }
        draft.grow(groups.size() - position);
        return position;
    }

    /** Whether the group at a position is as long as {@link #cells}, and those begin with all its names. */
    private boolean isSuperseded(int position) {
        oldGroup.reset(groups.array(), position, groups.size() - position).next();
        return oldGroup.cellsLength() == cells.size()
                && CellReader.beginsWithNames(
                        cells.array(), 0, cells.size(), groups.array(), oldGroup.cellsStart(), cells.size());
    }
}
