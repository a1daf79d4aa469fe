package dev.tidewater.engine.worker.cache;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.SavedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The metering job's reads and writes on one real cache, for meters with a full history. Loads are answered at once, with made-up cells. */
final class Meters {
    private static final ValueSpec<byte[]> METER = new ValueSpec<>("meter", Codecs.BYTES);
    private static final MapSpec<Long, byte[]> SLOTS = new MapSpec<>("slots", Codecs.LONG, Codecs.BYTES);
    private static final byte[] METER_NAME = CellNames.startOf(METER.name());
    private static final byte[] SLOTS_START = CellNames.startOf(SLOTS.name());
    private static final int DAY = 96;
    private static final int WEEK = 672;
    private static final int KEPT = 3_360;
    private static final int EVENTS_PER_SWEEP = 64;

    final CacheBudget memory;
    final RangeCache cache;
    long slot = 1_998_624;
    long misses;
    long loads;
    boolean prefetches = true;

    /** Is given every write. */
    @Nullable
    SavedSet journal;

    private final byte[][] keys;
    private final StateAccess access = new StateAccess(new StateAccess.Shared(), this::await);
    private final SplittableRandom random = new SplittableRandom(1);
    private long commit = 1;
    private long events;

    Meters(int count, long cacheBytesEach) {
        memory = new CacheBudget(count * cacheBytesEach);
        cache = new RangeCache(memory, (query, _, _, then) -> then.accept(List.of(read(query))));
        keys = new byte[count][];
        Arrays.setAll(keys, meter -> Codecs.STRING.encode("m" + (10_000_000 + meter)));
    }

    long bytesEach() {
        return memory.usedBytes() / keys.length;
    }

    /** Each meter has so many readings in the next quarter hour. One in a thousand is late. */
    void passQuarterHour(int readings) {
        slot++;
        for (int round = 0; round < readings; round++) {
            for (long meter = 0; meter < keys.length; meter++) {
                boolean isLate = round > 0 && random.nextInt(1_000) == 0;
                read((int) (meter * 7_919 % keys.length), round == 0, isLate ? slot - random.nextInt(DAY) : slot);
            }
        }
    }

    /** So many meters have one more reading in this quarter hour. */
    void readAgain(int count) {
        for (long meter = 0; meter < count; meter++) {
            read((int) (meter * 7_919 % keys.length), false, slot);
        }
    }

    private void read(int meter, boolean isFirst, long at) {
        CachedKey key = cache.open(keys[meter]);
        access.begin(key, null, false);
        byte[] counters = Objects.requireNonNull(access.state(METER).get());
        MapState<Long, byte[]> slots = access.state(SLOTS);
        if (isFirst) {
            slots.entries(slot - DAY, slot - DAY + 1);
            slots.entries(slot - KEPT, slot - KEPT + 1).forEach(entry -> slots.remove(entry.getKey()));
        }
        slots.get(at);
        slots.put(at, someBytes(16));
        Objects.requireNonNull(slots.get(at - WEEK));
        counters[0]++;
        access.state(METER).set(counters);
        cache.apply(key, access.writes(), commit);
        cache.prefetch(key, prefetches ? access.prefetches() : List.of());
        if (journal != null) {
            journal.write(key.bytes(), access.writes());
        }
        if (++events % EVENTS_PER_SWEEP == 0) {
            memory.sweep();
        }
        if (events % (keys.length / 3) == 0) {
            cache.onFlushed(commit++);
        }
    }

    private Loaded await(PageQuery query) {
        misses++;
        List<Loaded> loaded = new ArrayList<>();
        cache.load(cache.open(query.key()), query, false, loaded::add);
        return loaded.getFirst();
    }

    private Page read(PageQuery query) {
        loads++;
        CellWriter cells = new CellWriter();
        byte[] from = query.from();
        if (Arrays.equals(from, METER_NAME)) {
            cells.add(METER_NAME, METER_NAME.length, someBytes(80), 0, 80);
            return new Page(from, nameOf(slot - KEPT), cells.toArray());
        }
        int nameLength = SLOTS_START.length + Long.BYTES;
        long at = Codecs.LONG.decode(from, SLOTS_START.length, Long.BYTES) + (from.length > nameLength ? 1 : 0);
        for (; at < slot && query.wants(CellNames.compare(nameOf(at), query.until()) < 0, cells.size()); at++) {
            cells.add(nameOf(at), nameLength, someBytes(16), 0, 16);
        }
        return new Page(from, at < slot ? nameOf(at) : CellNames.LAST, cells.toArray());
    }

    /** Half of them are zero, as in a slot. */
    private byte[] someBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        Arrays.fill(bytes, 0, length / 2, (byte) 0);
        return bytes;
    }

    private static byte[] nameOf(long at) {
        return new ByteWriter(16)
                .write(SLOTS_START)
                .write(Codecs.LONG.encode(at))
                .toArray();
    }
}
