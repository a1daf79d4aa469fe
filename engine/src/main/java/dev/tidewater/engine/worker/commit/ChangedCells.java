package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.cache.CachedKey;
import dev.tidewater.engine.worker.cache.RangeCache;
import dev.tidewater.engine.worker.cache.WriteSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes one epoch's writes into its cache, and into the groups that the next commit will hold. A key that writes the
 * same cells again overwrites its previous group, so a hot key costs the journal no more than a cold one; and if its only
 * write is a value that came unencoded, the key just holds it until the commit is sealed.
 */
public final class ChangedCells {
    /** Buffers that one call's writes have grown past this are not kept, since each range has its own and no budget counts them. */
    private static final int MAX_KEPT_BYTES = 512 << 10;

    /** Nor are those that groups of this size have helped to grow, as those of long keys do. */
    private static final int LARGE_GROUP_BYTES = 8 << 10;

    private final RangeCache cache;
    private final CommitDraft draft;
    private final List<CachedKey> holders = new ArrayList<>();
    private final Groups oldGroup = new Groups();
    private ByteWriter groups = new ByteWriter(256);
    private CellWriter cells = new CellWriter();
    private boolean hasLargeGroup;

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

    private int write(CachedKey key, WriteSet writes) {
        writes.encodeAllOf(key);
        cache.apply(key, writes, draft.number());
        int previous = key.groupPosition(draft.number());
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
