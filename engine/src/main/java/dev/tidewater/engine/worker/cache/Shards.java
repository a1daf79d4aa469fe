package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.sst.Shard;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a range has inherited or restored, and not used yet. They have no objects. The {@link KeyTable} knows each by its
 * <em>place</em>, which is the number of a shard and that of a record. Neither number is used twice, so an old place finds no other key.
 */
final class Shards {
    /** A key's slots in the table, and its start in the shard. */
    private static final int OVERHEAD_BYTES_PER_KEY = 48;

    /** Compacting one takes some tens of microseconds. */
    private static final int FULL_BYTES = 120 << 10;

    private final CacheShare share;

    /** Null where all of a shard's keys have gone. */
    private final List<@Nullable Shard> byNumber = new ArrayList<>(0);

    /** The one that takes the keys that come one by one, or -1. */
    private int filling = -1;

    private int keys;

    Shards(CacheShare share) {
        this.share = share;
    }

    boolean isEmpty() {
        return keys == 0;
    }

    /** Returns its place. */
    long add(int hash, PackedKey key) {
        int number = filling < 0 ? append(Shard.ofInherited()) : filling;
        Shard shard = shardOf(placeOf(number, 0));
        int bytesBefore = shard.liveBytes();
        int record = shard.add(hash, key);
        count(1, shard.liveBytes() - bytesBefore);
        filling = shard.liveBytes() < FULL_BYTES ? number : -1;
        if (filling < 0) {
            shard.compact();
        }
        return placeOf(number, record);
    }

    /** Returns the place of its first key. Those of the others follow it. */
    long addAll(Shard shard) {
        count(shard.records(), shard.liveBytes());
        return placeOf(append(shard), 0);
    }

    void remove(long place) {
        Shard shard = shardOf(place);
        int bytesBefore = shard.liveBytes();
        shard.remove(recordOf(place));
        count(-1, shard.liveBytes() - bytesBefore);
        if (shard.isEmpty()) {
            byNumber.set(numberOf(place), null);
            filling = filling == numberOf(place) ? -1 : filling;
        }
    }

    Shard shardOf(long place) {
        Shard shard = byNumber.get(numberOf(place));
        if (shard == null) {
            throw new IllegalStateException("the table names shard " + numberOf(place) + ", whose keys have all gone");
        }
        return shard;
    }

    static int recordOf(long place) {
        return (int) place;
    }

    private static int numberOf(long place) {
        return (int) (place >>> Integer.SIZE);
    }

    private static long placeOf(int number, int record) {
        return (long) number << Integer.SIZE | record;
    }

    private int append(Shard shard) {
        byNumber.add(shard);
        return byNumber.size() - 1;
    }

    /** What removed records still take is not counted, or the clock would evict half of every shard before it saw any gain. */
    private void count(int moreKeys, int moreBytes) {
        keys += moreKeys;
        share.account((long) moreKeys * OVERHEAD_BYTES_PER_KEY + moreBytes);
    }
}
