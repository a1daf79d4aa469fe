package dev.tidewater.engine.worker.committing;

import dev.tidewater.engine.cell.CellWriter;
import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.state.WriteSet;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes one epoch's writes into its cache, and into the groups that the next commit will hold. A key that only sets the
 * same value again overwrites its previous group, so a hot key costs the journal no more than a cold one; and if the
 * value came unencoded, the key just holds it until the commit is sealed.
 */
public final class ChangedCells {
    private final RangeCache cache;
    private final CommitDraft draft;
    private final ByteWriter groups = new ByteWriter(256);
    private final CellWriter cells = new CellWriter();
    private final List<CachedKey> holders = new ArrayList<>();

    public ChangedCells(RangeCache cache, CommitDraft draft) {
        this.cache = cache;
        this.draft = draft;
    }

    /** Adds one call's writes, and returns where the key's last group is, or -1. */
    public int add(CachedKey key, WriteSet writes) {
        boolean wasHolding = key.isHolding();
        int heldBytes = writes.leaveWith(key);
        if (heldBytes >= 0 && !wasHolding) {
            holders.add(key);
            draft.reserve(heldBytes + key.bytes().length);
        }
        return heldBytes >= 0 || writes.isEmpty() ? key.groupPosition(draft.number()) : write(key, writes);
    }

    public boolean isEmpty() {
        return groups.size() == 0 && holders.isEmpty();
    }

    public byte[] drain() {
        for (CachedKey key : holders) {
            if (key.isHolding()) {
                write(key, new WriteSet());
            }
        }
        holders.clear();
        byte[] bytes = groups.toArray();
        groups.clear();
        return bytes;
    }

    private int write(CachedKey key, WriteSet writes) {
        writes.encodeAllOf(key);
        cache.apply(key, writes, draft.number());
        int previous = key.groupPosition(draft.number());
        int position = groups.size();
        cells.clear();
        writes.writeTo(cells);
        Groups.write(groups, key.hash(), key.bytes(), cells);
        int valueLength = writes.soleValueLength();
        if (previous >= 0 && valueLength >= 0 && groups.overwrite(previous, position, valueLength)) {
            return previous;
        }
        draft.grow(groups.size() - position);
        return position;
    }
}
