package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.cache.CachedPage.Depth;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Unencoded;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What memory holds of one key. Between its events a small key is <em>flat</em>: all its pages lie in {@linkplain FlatPages one array}. Asking
 * for a page <em>opens</em> it, which makes objects of them until the {@link Evictor} flattens it again. To somebody who still has one of
 * those objects, that is as if the page had been evicted.
 */
public final class CachedKey implements KeyHandle {
    /** The object, the headers of its arrays, and its slots in the table. */
    private static final int OVERHEAD_BYTES = 128;

    /** See {@link #largeFlatteningsLeft}. */
    private static final int LARGE_FLAT_RATIO = 3;

    private static final int MAX_LARGE_FLATTENINGS = 16;

    final byte[] key;
    final int hash;
    private final CacheShare share;

    /** Null unless it is open. */
    private @Nullable RecentCells pages;

    /** Out of date while it is open, and then kept only to be written over. So a key that changes makes no garbage that lives long. */
    private byte @Nullable [] flat;

    /** Whether it is among its share's open keys. */
    boolean isListedAsOpen;

    /** The loads in flight, oldest first. Null if there is none. */
    @Nullable
    List<PageLoad> loads;

    /** No write to it after this commit has left memory. So its loads need nothing later, and at 0 an earlier owner can answer them. */
    long evictedThrough;

    private boolean retained;

    /** Once it has left its table, the key's next handle is another object, and nobody would find a write to this one. */
    private boolean isEvicted;

    /** Whether it has had pages {@linkplain CachedPage#isOnTheWay on its way}. */
    boolean walks;

    /** How often the clock has passed it since it last found a page in use. */
    short idleRounds;

    /**
     * While this lasts, it is flattened beyond the usual limits too. Each event that finds all it needs in the flat key earns one back. So a key
     * to which one burst has added dozens of pages costs the collector nothing, and one that keeps using them all soon stays open.
     */
    private byte largeFlatteningsLeft = MAX_LARGE_FLATTENINGS;

    /** Only while it is retained, or for a moment after it was {@linkplain BulkLoads#loadAtOnce loaded at once}. */
    BulkLoads.@Nullable OfKey bulk;

    /** See {@link #held}. */
    @Nullable
    Unencoded<?> held;

    /** A key that is in no cache. */
    CachedKey(byte[] key, int hash) {
        this(key, hash, CacheShare.NONE);
        isListedAsOpen = true;
    }

    CachedKey(byte[] key, int hash, CacheShare share) {
        this.share = share;
        this.key = key;
        this.hash = hash;
    }

    @Override
    public byte[] bytes() {
        return key;
    }

    @Override
    public int hash() {
        return hash;
    }

    @Override
    public boolean plainlyHasState() {
        CachedPage page = pageCount() == 0 ? null : pages().likelyPage();
        return held != null || (page != null && page.cells.length > 0);
    }

    @Override
    public boolean isCold() {
        return pageCount() == 0 && held == null;
    }

    @Override
    public boolean isLoading() {
        return loads != null;
    }

    @Override
    public @Nullable Unencoded<?> held() {
        return held;
    }

    @Override
    public void hold(@Nullable Unencoded<?> value) {
        requireNotEvicted();
        held = value;
    }

    void onEvicted() {
        isEvicted = true;
    }

    void requireNotEvicted() {
        if (isEvicted) {
            throw new IllegalStateException("the handle of a key was used after the key had been evicted");
        }
    }

    boolean isIn(CacheShare ofRange) {
        return share == ofRange;
    }

    @Override
    public void setRetained(boolean isRetained) {
        requireNotEvicted();
        retained = isRetained;
        if (!isRetained) {
            dropBulk();
            listIfOpen();
        }
    }

    /** Thousands of keys can have calls waiting, and each step would otherwise look at them all. Returns whether this is one. */
    boolean unlistWhileRetained() {
        isListedAsOpen &= !retained;
        return retained;
    }

    boolean isRetained() {
        return retained;
    }

    void dropBulk() {
        if (bulk != null) {
            bulk.drop();
        }
    }

    boolean isUnused() {
        return pageCount() == 0 && loads == null && held == null && !retained;
    }

    @Override
    public int footprint() {
        return OVERHEAD_BYTES + key.length;
    }

    /** For a map entry that none of its pages covers. A key that has none had better load, which often brings all of it. */
    boolean surelyLacks(byte[] name) {
        return pageCount() > 0 && share.source.isSurelyAbsent(key, name);
    }

    @Nullable
    LoadedPages loadAtOnce(PageQuery query, boolean mustCache) {
        return share.loader.loadAtOnce(this, query, mustCache);
    }

    int pageCount() {
        if (pages != null) {
            return pages.pageCount();
        }
        return flat == null ? 0 : FlatPages.pageCount(flat);
    }

    /** Its pages, if it is flat and has any. */
    byte @Nullable [] flat() {
        return pages == null ? flat : null;
    }

    /** Opens it. */
    RecentCells pages() {
        if (pages == null) {
            pages = flat == null ? new RecentCells(1) : openFlat(flat);
            share.account(pages.footprint());
        }
        listIfOpen();
        return pages;
    }

    /** Each bound says where the next lies, so the reads would otherwise wait for main memory one after another. */
    private RecentCells openFlat(byte[] array) {
        share.touched = FlatPages.touchAll(array);
        return FlatPages.open(array);
    }

    private void listIfOpen() {
        if (!isListedAsOpen && pages != null && isFew(pages)) {
            isListedAsOpen = true;
            share.onOpened(this);
        }
    }

    boolean isOpenAndSmall() {
        return pages != null && isFew(pages);
    }

    /** Whether it is open, and will need its pages again soon or has promised to keep some. */
    boolean isInUse() {
        return pages != null && isFew(pages) && (retained || loads != null || pages.hasPinnedPage());
    }

    /** Whether it is open, and larger than both this and the array that it has. */
    boolean outgrows(int bytes) {
        return pages != null && isFew(pages) && FlatPages.sizeOf(pages) > Math.max(bytes, lengthOf(flat));
    }

    /** Does nothing to the pages of a large key. None of them may be pinned. */
    void flatten() {
        if (pages == null) {
            return;
        }
        int bytesBefore = lengthOf(flat);
        if (pages.pageCount() == 0) {
            pages = null;
            dropFlat();
        } else if (isFew(pages) && writeFlat(pages)) {
            bytesBefore += pages.footprint();
            pages = null;
        } else {
            dropFlat();
        }
        share.account(lengthOf(flat) - bytesBefore);
    }

    /** Hears that a call has taken effect. */
    void onApplied() {
        if (largeFlatteningsLeft < MAX_LARGE_FLATTENINGS && pages == null) {
            largeFlatteningsLeft++;
        }
    }

    /** Gives a key that has no pages those of a flat one in an earlier epoch, and returns how many bytes that adds to memory. */
    int takeFlat(CachedKey old, boolean moves) {
        byte[] taken = Objects.requireNonNull(old.flat());
        flat = moves ? taken : taken.clone();
        old.flat = moves ? null : taken;
        walks = old.walks;
        FlatPages.markAsLoaded(flat);
        return flat.length;
    }

    /** Touches what the next event is likely to read, for {@link KeyTable#warm}. The result means nothing. */
    int touchFront() {
        if (pages != null) {
            return key.length + pages.touchArray();
        }
        return key.length + (flat == null ? 0 : FlatPages.touchFront(flat));
    }

    /** The same for what that leads to. */
    int touch(Depth depth) {
        if (pages != null) {
            return pages.touchLikely(depth);
        }
        return flat != null && depth == Depth.PAGE ? FlatPages.touchValues(flat) : 0;
    }

    @Nullable
    CachedPage first() {
        return pages().first();
    }

    @Nullable
    CachedPage covering(byte[] name) {
        return pages().covering(name);
    }

    @Nullable
    CachedPage ceiling(byte[] name) {
        return pages().ceiling(name);
    }

    @Nullable
    CachedPage lower(byte[] name) {
        return pages().lower(name);
    }

    @Nullable
    CachedPage answering(PageQuery query) {
        return pages().answering(query);
    }

    int add(CachedPage page) {
        return pages().add(page);
    }

    int remove(CachedPage page) {
        return pages().remove(page);
    }

    private boolean writeFlat(RecentCells open) {
        open.locateAll(share.memory.editor.reader);
        int size = FlatPages.sizeOf(open);
        if (size > FlatPages.MAX_BYTES * flatRatio()) {
            return false;
        }
        if (size > FlatPages.MAX_BYTES || open.pageCount() > FlatPages.MAX_PAGES) {
            largeFlatteningsLeft--;
        }
        if (flat == null || !SpareArrays.fits(flat.length, size)) {
            dropFlat();
            flat = share.memory.spareArrays.take(size);
        }
        FlatPages.write(open, flat);
        return true;
    }

    private void dropFlat() {
        share.memory.spareArrays.give(flat);
        flat = null;
    }

    private boolean isFew(SortedPages pages) {
        return pages.pageCount() <= FlatPages.MAX_PAGES * flatRatio() && !pages.hasManyPages();
    }

    private int flatRatio() {
        return largeFlatteningsLeft > 0 ? LARGE_FLAT_RATIO : 1;
    }

    private static int lengthOf(byte @Nullable [] array) {
        return array == null ? 0 : array.length;
    }
}
