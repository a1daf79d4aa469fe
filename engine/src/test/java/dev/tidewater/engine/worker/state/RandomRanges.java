package dev.tidewater.engine.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.WorkingSetScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A partition's ranges on two workers, under random calls, loads, flushes, splits, merges, moves and failovers. What a frozen range
 * hands over or has saved arrives a piece at a time, between its heirs' own writes.
 */
final class RandomRanges {
    private static final int KEYS = 60;

    private record Owner(Slice slice, ModelEpoch epoch) {}

    private final Random random;
    private final List<StateMemory> workers;
    private final Map<String, ExpectedState> expected = new HashMap<>();

    /** In the order of their slices. */
    private final List<Owner> open = new ArrayList<>();

    private final List<Owner> frozen = new ArrayList<>();

    /** Each takes one step, and says whether it has ended. */
    private final List<BooleanSupplier> background = new ArrayList<>();

    RandomRanges(long seed, Supplier<StateMemory> memories) {
        random = new Random(seed);
        workers = List.of(memories.get(), memories.get());
        open.add(new Owner(Slice.ALL, new ModelEpoch(workers.getFirst(), seed)));
    }

    void step() {
        call(someKey());
        if (random.nextInt(4) == 0) {
            loadAhead(someKey());
        }
        if (random.nextInt(20) == 0) {
            anyOf(open).epoch().flush();
        }
        if (random.nextInt(20) == 0) {
            checkCopies(anyOf(frozen.isEmpty() || random.nextBoolean() ? open : frozen));
        }
        if (random.nextInt(60) == 0) {
            saveOrFlush(anyOf(open).epoch());
        }
        if (random.nextInt(200) == 0) {
            changeOwners();
        }
        if (!background.isEmpty()) {
            int index = random.nextInt(background.size());
            if (background.get(index).getAsBoolean()) {
                background.remove(index);
            }
        }
        if (!frozen.isEmpty() && random.nextInt(100) == 0) {
            frozen.removeFirst().epoch().close();
        }
        if (random.nextInt(3) > 0) {
            workers.forEach(StateMemory::sweep);
        }
    }

    void checkAllAndClose() {
        expected.forEach((key, state) -> ownerOf(key).write(key, state::assertIsIn));
        open.forEach(owner -> owner.epoch().close());
        frozen.forEach(owner -> owner.epoch().close());
        workers.forEach(memory -> assertThat(memory.usedBytes()).isZero());
    }

    /** Some calls pin what they read, and some are dropped. */
    private void call(String key) {
        ModelEpoch epoch = ownerOf(key);
        ExpectedState before = expected.computeIfAbsent(key, _ -> new ExpectedState());
        boolean isDropped = random.nextInt(20) == 0;
        ExpectedState after = isDropped ? before.copy() : before;
        Pins pins = random.nextInt(10) == 0 ? epoch.memory.newPins() : null;
        boolean isRegular = key.hashCode() % 3 != 0;
        epoch.run(key, pins, false, state -> {
            for (int uses = isRegular ? 1 : 3; uses > 0; uses--) {
                after.useAtRandom(state, random, isRegular);
            }
            return true;
        });
        if (!isDropped) {
            epoch.apply(key, epoch.lastWrites());
            epoch.prefetch(key);
        }
        if (pins != null) {
            background.add(() -> {
                pins.release();
                return true;
            });
        }
    }

    private void saveOrFlush(ModelEpoch epoch) {
        if (random.nextBoolean()) {
            epoch.saved.save(SavedSet.copyOf(epoch.backend, 1 << random.nextInt(8, 13)));
        } else {
            epoch.saved.flush();
        }
    }

    private void loadAhead(String key) {
        ModelEpoch epoch = ownerOf(key);
        epoch.backend.load(epoch.open(key), someQueryOf(key), () -> {});
        epoch.backend.tick();
    }

    /** Whatever leaves a backend is what it has applied, in every part and at every size. */
    private void checkCopies(Owner owner) {
        ModelEpoch epoch = owner.epoch();
        List<PackedKey> keys = new ArrayList<>();
        int keyBytes = 1 << random.nextInt(6, 14);
        WorkingSetPart part = anyOf(List.of(WorkingSetPart.values()));
        for (int position = 0; position >= 0; ) {
            position = epoch.backend.exportWorkingSet(owner.slice(), position, 2_000, _ -> keyBytes, part, keys);
        }
        keys.forEach(key -> epoch.assertHas(key.key(), key.unpack()));
        String key = someKey();
        if (owner.slice().contains(hashOf(key))) {
            PageQuery query = someQueryOf(key);
            epoch.backend.cachedAnswer(query).ifPresent(pages -> epoch.assertHas(query.key(), pages));
        }
    }

    private void changeOwners() {
        int first = random.nextInt(open.size());
        boolean merges = first + 1 < open.size() && random.nextBoolean();
        List<Owner> place = open.subList(first, first + (merges ? 2 : 1));
        List<Owner> earlier = List.copyOf(place);
        Slice all = earlier.getFirst().slice().hull(earlier.getLast().slice());
        int middle = all.from() + all.width() / 2;
        List<Slice> slices = !merges && open.size() < 4 && random.nextBoolean()
                ? List.of(new Slice(all.from(), middle), new Slice(middle, all.until()))
                : List.of(all);
        earlier.forEach(owner -> owner.epoch().backend.freeze());
        frozen.addAll(earlier);
        place.clear();
        slices.forEach(slice -> place.add(heirOf(earlier, slice)));
    }

    private Owner heirOf(List<Owner> earlier, Slice slice) {
        ModelEpoch heir = new ModelEpoch(anyOf(workers), random.nextLong());
        heir.backend.spareWrites(random.nextBoolean());
        for (Owner old : earlier) {
            Slice common = old.slice().intersect(slice);
            heir.startFrom(old.epoch(), common);
            if (random.nextInt(3) == 0) {
                WorkingSetScan scan = old.epoch().saved.scan(common);
                background.add(() -> !SavedSet.restoreSome(scan, 1 << random.nextInt(8, 16), heir.backend));
            } else if (heir.memory.equals(old.epoch().memory)) {
                heir.backend.takeUp(old.epoch().backend, common::contains);
                background.add(() -> {
                    heir.backend.drainClosed(16);
                    return !heir.backend.isTakingUp();
                });
            } else if (random.nextBoolean()) {
                copy(old.epoch(), heir, common, WorkingSetPart.WHOLE, 0);
            } else {
                copy(old.epoch(), heir, common, WorkingSetPart.BRIEF, 0);
            }
        }
        return new Owner(slice, heir);
    }

    private void copy(ModelEpoch old, ModelEpoch heir, Slice slice, WorkingSetPart part, int position) {
        if (old.isClosed) {
            return;
        }
        List<PackedKey> keys = new ArrayList<>();
        int next = old.backend.exportWorkingSet(slice, position, 1 << random.nextInt(8, 15), _ -> 3_000, part, keys);
        background.add(() -> {
            keys.forEach(part == WorkingSetPart.REST ? heir.backend::inheritRest : heir.backend::inherit);
            if (next >= 0) {
                copy(old, heir, slice, part, next);
            } else if (part == WorkingSetPart.BRIEF) {
                copy(old, heir, slice, WorkingSetPart.REST, 0);
            }
            return true;
        });
    }

    private PageQuery someQueryOf(String key) {
        byte[] start = CellNames.startOf(anyOf(List.of("a", "list", "meter", "named", "numbered")));
        return new PageQuery(Codecs.STRING.encode(key), start, CellNames.endOfState(start), 1 << random.nextInt(12));
    }

    private ModelEpoch ownerOf(String key) {
        return open.stream()
                .filter(owner -> owner.slice().contains(hashOf(key)))
                .findFirst()
                .orElseThrow()
                .epoch();
    }

    private String someKey() {
        return "key " + random.nextInt(1 + random.nextInt(KEYS));
    }

    private <T> T anyOf(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    private static int hashOf(String key) {
        return Keys.hash(Codecs.STRING.encode(key));
    }
}
