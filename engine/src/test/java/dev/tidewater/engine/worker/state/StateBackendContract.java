package dev.tidewater.engine.worker.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.CopyingCodec;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What every {@link StateBackend} promises. It uses only the interfaces of this package, so a backend passes it by extending it. */
public abstract class StateBackendContract {
    private static final ValueSpec<String> VALUE = new ValueSpec<>("value", Codecs.STRING);
    private static final MapSpec<Long, String> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.STRING);
    private static final ListSpec<String> LIST = new ListSpec<>("list", Codecs.STRING);

    /** Room for a few small keys. */
    private static final long TINY = 2_000;

    private static final long AMPLE = 1 << 30;

    protected abstract StateMemory newMemory(long budgetBytes);

    /** What one key's state must be. */
    private static final class Expected {
        @Nullable
        String value;

        final TreeMap<Long, String> map = new TreeMap<>();
        final List<String> list = new ArrayList<>();

        void change(KeyState state, Random random) {
            String text = "x".repeat(random.nextInt(20)) + random.nextInt();
            long at = random.nextInt(60);
            switch (random.nextInt(12)) {
                case 0 -> {
                    state.state(VALUE).set(text);
                    value = text;
                }
                case 1 -> {
                    state.state(VALUE).clear();
                    value = null;
                }
                case 2 -> {
                    state.state(MAP).remove(at);
                    map.remove(at);
                }
                case 3 -> {
                    state.state(LIST).add(text);
                    list.add(text);
                }
                case 4 -> clearSometimes(state, random);
                case 5 -> assertThat(state.state(MAP).get(at)).isEqualTo(map.get(at));
                case 6 -> assertIsIn(state);
                default -> {
                    state.state(MAP).put(at, text);
                    map.put(at, text);
                }
            }
        }

        private void clearSometimes(KeyState state, Random random) {
            if (random.nextInt(10) == 0) {
                state.state(MAP).clear();
                map.clear();
                state.state(LIST).clear();
                list.clear();
            }
        }

        boolean assertIsIn(KeyState state) {
            assertThat(state.state(VALUE).get()).isEqualTo(value);
            assertThat(state.state(MAP).entries()).containsExactlyElementsOf(map.entrySet());
            assertThat(state.state(LIST).get()).isEqualTo(list);
            return true;
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 2000", "2, 2000", "3, 20000", "4, 20000", "5, 200000", "6, 1000000000"})
    void everyReadSeesTheLatestWriteThroughEvictionsFlushesAndMoves(long seed, long budgetBytes) {
        Random random = new Random(seed);
        ModelEpoch epoch = new ModelEpoch(newMemory(budgetBytes), seed);
        Map<String, Expected> keys = new HashMap<>();
        for (int event = 0; event < 6_000; event++) {
            String key = "key " + random.nextInt(1 + random.nextInt(40));
            Expected expected = keys.computeIfAbsent(key, _ -> new Expected());
            epoch.write(key, state -> IntStream.range(0, 3).forEach(_ -> expected.change(state, random)));
            String ahead = "key " + random.nextInt(40);
            epoch.backend.load(epoch.open(ahead), allOf(MAP, ahead), () -> {});
            epoch.memory.sweep();
            if (random.nextInt(50) == 0) {
                epoch.flush();
            }
            if (event % 1_000 == 999) {
                epoch = moveOn(epoch, random.nextBoolean() ? epoch.memory : newMemory(budgetBytes));
            }
        }
        for (Map.Entry<String, Expected> key : keys.entrySet()) {
            epoch.read(key.getKey(), key.getValue()::assertIsIn);
        }
    }

    @Test
    void aKeyThatIsNotInMemoryIsLoadedAndNotTakenForEmpty() {
        ModelEpoch epoch = storedWith("a", "stored").successorIn(newMemory(AMPLE));

        assertThat(epoch.open("a").isCold()).isTrue();
        assertThat(epoch.loads).isZero();
        assertThat(valueOf(epoch, "a")).isEqualTo("stored");
        assertThat(valueOf(epoch, "a")).isEqualTo("stored");
        assertThat(epoch.loads).isOne();
        assertThat(epoch.open("a").isCold()).isFalse();
    }

    @Test
    void aCallChangesNothingUntilItsWritesAreApplied() {
        ModelEpoch epoch = storedWith("a", "old");

        String seenByItself = epoch.read("a", state -> {
            state.state(VALUE).set("new");
            return state.state(VALUE).get();
        });

        assertThat(seenByItself).isEqualTo("new");
        assertThat(valueOf(epoch, "a")).isEqualTo("old");
    }

    @Test
    void writesStayInMemoryUntilTheyAreFlushedAndNoLonger() {
        ModelEpoch epoch = new ModelEpoch(newMemory(TINY), 1);
        IntStream.range(0, 100).forEach(key -> set(epoch, "key " + key, "value " + key));
        epoch.sweepHard();

        IntStream.range(0, 100)
                .forEach(key -> assertThat(valueOf(epoch, "key " + key)).isEqualTo("value " + key));
        assertThat(epoch.loads).isZero();
        assertThat(epoch.memory.pressure()).isGreaterThan(1);
        assertThat(hashesWithEvictedWrites(epoch)).isZero();

        epoch.flush();
        epoch.sweepHard();

        assertThat(epoch.memory.pressure()).isLessThanOrEqualTo(1);
        assertThat(hashesWithEvictedWrites(epoch)).isPositive();
    }

    @Test
    void aLoadThatBeganBeforeAWriteNeverUndoesItEvenAfterAFlush() {
        ModelEpoch epoch = storedWith("a", "old").successorIn(newMemory(1));
        epoch.backend.load(epoch.open("a"), allOf(VALUE, "a"), () -> {});

        set(epoch, "a", "new");
        epoch.flush();
        epoch.sweepHard();
        epoch.answerAll();

        assertThat(valueOf(epoch, "a")).isEqualTo("new");
    }

    @Test
    void whatIsInheritedNeverUndoesAWriteEvenAnEvictedOne() {
        ModelEpoch old = storedWith("a", "old");
        ModelEpoch heir = old.successorIn(newMemory(1));

        set(heir, "a", "new");
        exportOf(old, Slice.ALL).forEach(heir.backend::inherit);
        assertThat(valueOf(heir, "a")).isEqualTo("new");

        heir.flush();
        heir.sweepHard();
        exportOf(old, Slice.ALL).forEach(heir.backend::inherit);
        exportOf(old, Slice.ALL).forEach(heir.backend::inheritRest);
        assertThat(valueOf(heir, "a")).isEqualTo("new");
    }

    @Test
    void anExportSparesItsHeirTheLoadsOfItsSliceAlone() {
        ModelEpoch old = new ModelEpoch(newMemory(AMPLE), 1);
        List<String> keys =
                IntStream.range(0, 200).mapToObj(key -> "key " + key).toList();
        keys.forEach(key -> set(old, key, key));
        Slice half = new Slice(0, Keys.HASH_LIMIT / 2);
        ModelEpoch heir = old.successorIn(newMemory(AMPLE));

        exportOf(old, half).forEach(heir.backend::inherit);

        for (String key : keys) {
            int before = heir.loads;
            assertThat(valueOf(heir, key)).isEqualTo(key);
            assertThat(heir.loads == before)
                    .isEqualTo(half.contains(heir.open(key).hash()));
        }
    }

    @Test
    void aFrozenBackendIsTakenUpOnlyWhereUnchangedAndStillAnswersWithItsOwnState() {
        ModelEpoch old = storedWith("same", "old");
        set(old, "changed", "old");
        old.backend.freeze();
        ModelEpoch between = old.successorIn(newMemory(AMPLE));
        set(between, "changed", "new");
        ModelEpoch heir = between.successorIn(old.memory);

        heir.backend.takeUp(old.backend, hash -> hash == old.open("same").hash());

        assertThat(valueOf(heir, "same")).isEqualTo("old");
        assertThat(heir.loads).isZero();
        assertThat(valueOf(heir, "changed")).isEqualTo("new");
        set(heir, "same", "new");
        assertThat(old.backend.cachedAnswer(allOf(VALUE, "same")).orElseThrow())
                .singleElement()
                .satisfies(page -> assertThat(valuesIn(page.cells())).containsExactly("old"));
    }

    @Test
    void aRetainedKeyKeepsItsHandleWhenAllItsCellsAreEvicted() {
        ModelEpoch epoch = storedWith("a", "stored").successorIn(newMemory(1));
        assertThat(valueOf(epoch, "a")).isEqualTo("stored");
        KeyHandle key = epoch.open("a");

        key.setRetained(true);
        epoch.sweepHard();

        assertThat(epoch.open("a")).isSameAs(key);
        assertThat(key.isCold()).isTrue();
    }

    @Test
    void pinnedCellsOutlastEverySweepUntilTheyAreReleased() {
        ModelEpoch epoch = storedWith("a", "stored").successorIn(newMemory(1));
        Pins pins = epoch.memory.newPins();
        epoch.backend.load(epoch.open("a"), allOf(VALUE, "a"), () -> {});
        epoch.answerAll();
        epoch.run("a", pins, false, state -> state.state(VALUE).get());

        epoch.sweepHard();
        assertThat(epoch.backend.cachedAnswer(allOf(VALUE, "a"))).isPresent();
        assertThat(pins.bytes()).isPositive();

        pins.release();
        epoch.sweepHard();
        assertThat(epoch.backend.cachedAnswer(allOf(VALUE, "a"))).isEmpty();
    }

    @Test
    void aHeldValueIsReadInPlaceOfTheCellAndKeepsItsKeyInMemory() {
        ModelEpoch epoch = storedWith("a", "old").successorIn(newMemory(1));
        ValueSpec<String> copied = new ValueSpec<>(VALUE.name(), new CopiedText());
        epoch.run("a", null, true, state -> {
            state.state(copied).set("held");
            return true;
        });
        KeyHandle key = epoch.open("a");

        assertThat(epoch.lastWrites().leaveWith(key)).isPositive();
        epoch.sweepHard();

        assertThat(epoch.open("a")).isSameAs(key);
        assertThat(valueOf(epoch, "a")).isEqualTo("held");
        epoch.apply("a", new WriteSet());
        assertThat(key.isHolding()).isFalse();
        assertThat(valueOf(epoch, "a")).isEqualTo("held");
    }

    @Test
    void aReadOfCellsSaysWhatItLacksAndStopsAtItsLimit() {
        ModelEpoch old = new ModelEpoch(newMemory(AMPLE), 1);
        old.write(
                "a",
                state -> LongStream.range(0, 50).forEach(at -> state.state(MAP).put(at, "entry " + at)));
        ModelEpoch epoch = old.successorIn(newMemory(AMPLE));
        PageQuery all = allOf(MAP, "a");
        Pins pins = epoch.memory.newPins();
        List<byte[]> found = new ArrayList<>();

        while (found.isEmpty()) {
            epoch.backend
                    .readCells(epoch.open("a"), all.from(), all.until(), 3, CellFilter.ALL, pins, found::add)
                    .ifPresent(lacking -> epoch.backend.load(epoch.open("a"), lacking, () -> {}));
            epoch.answerAll();
        }

        assertThat(epoch.loads).isPositive();
        assertThat(valuesIn(found.getFirst())).containsExactly("entry 0", "entry 1", "entry 2", "deleted");
    }

    @Test
    void closingGivesAllMemoryBackAndEndsNoLoad() {
        ModelEpoch epoch = storedWith("a", "stored");
        List<String> ended = new ArrayList<>();
        epoch.backend.load(epoch.open("b"), allOf(VALUE, "b"), () -> ended.add("b"));
        assertThat(epoch.backend.loadsInFlight()).isOne();

        epoch.backend.freeze();
        epoch.backend.close();
        epoch.answerAll();

        assertThat(ended).isEmpty();
        assertThat(epoch.memory.usedBytes()).isZero();
    }

    @Test
    void aHandleOfAnotherEpochIsRefused() {
        ModelEpoch one = storedWith("a", "stored");
        ModelEpoch other = one.successorIn(one.memory);

        assertThatThrownBy(() -> other.backend.apply(one.open("a"), new WriteSet(), 9))
                .isInstanceOf(IllegalStateException.class);
    }

    private static final class CopiedText implements CopyingCodec<String> {
        @Override
        public byte[] encode(String value) {
            return Codecs.STRING.encode(value);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.STRING.decode(bytes, offset, length);
        }

        @Override
        public String copy(String value) {
            return value;
        }

        @Override
        public int maxBytes() {
            return 64;
        }
    }

    /** In the same memory the heir takes the old backend up in place, and otherwise it is sent an export. */
    private static ModelEpoch moveOn(ModelEpoch old, StateMemory memory) {
        old.backend.freeze();
        ModelEpoch heir = old.successorIn(memory);
        if (memory.equals(old.memory)) {
            heir.backend.takeUp(old.backend, _ -> true);
        } else {
            exportOf(old, Slice.ALL).forEach(heir.backend::inherit);
        }
        old.backend.close();
        heir.backend.drainClosed(16);
        return heir;
    }

    private ModelEpoch storedWith(String key, String value) {
        ModelEpoch epoch = new ModelEpoch(newMemory(AMPLE), 1);
        set(epoch, key, value);
        return epoch;
    }

    private static void set(ModelEpoch epoch, String key, String value) {
        epoch.write(key, state -> state.state(VALUE).set(value));
    }

    private static @Nullable String valueOf(ModelEpoch epoch, String key) {
        return epoch.read(key, state -> state.state(VALUE).get());
    }

    private static long hashesWithEvictedWrites(ModelEpoch epoch) {
        return IntStream.range(0, 100)
                .map(key -> Keys.hash(Codecs.STRING.encode("key " + key)))
                .filter(epoch.backend::hasEvictedWrites)
                .count();
    }

    private static PageQuery allOf(StateSpec state, String key) {
        byte[] start = CellNames.startOf(state.name());
        return new PageQuery(Codecs.STRING.encode(key), start, CellNames.endOfState(start), 1 << 10);
    }

    private static List<PackedKey> exportOf(ModelEpoch epoch, Slice slice) {
        List<PackedKey> keys = new ArrayList<>();
        int position = 0;
        while (position >= 0) {
            position = epoch.backend.exportWorkingSet(slice, position, 500, _ -> 4 << 10, WorkingSetPart.WHOLE, keys);
        }
        return keys;
    }

    private static List<String> valuesIn(byte[] cells) {
        List<String> values = new ArrayList<>();
        CellReader cell = new CellReader().reset(cells);
        while (cell.next()) {
            values.add(
                    cell.valueLength() < 0
                            ? "deleted"
                            : Codecs.STRING.decode(cell.array(), cell.valueStart(), cell.valueLength()));
        }
        return values;
    }
}
