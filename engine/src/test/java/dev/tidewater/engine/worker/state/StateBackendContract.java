package dev.tidewater.engine.worker.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.CopyingCodec;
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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What every {@link StateBackend} promises. It uses only the interfaces of this package, so a backend passes it by extending it. */
public abstract class StateBackendContract {
    private static final ValueSpec<String> VALUE = new ValueSpec<>("value", Codecs.STRING);
    private static final MapSpec<Long, String> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.STRING);

    /** Room for a few small keys. */
    private static final long TINY = 2_000;

    private static final long AMPLE = 1 << 30;

    private static final List<Long> BUDGETS = List.of(TINY, 20_000L, 60_000L, 200_000L, AMPLE);

    protected abstract StateMemory newMemory(long budgetBytes);

    static Stream<Arguments> seedsAndBudgets() {
        return LongStream.range(0, Long.getLong("contract.seeds", 15))
                .mapToObj(seed -> arguments(seed, BUDGETS.get((int) (seed % BUDGETS.size()))));
    }

    @ParameterizedTest
    @MethodSource("seedsAndBudgets")
    void everyReadSeesTheLatestWriteThroughEvictionsFlushesSplitsMergesAndMoves(long seed, long budgetBytes) {
        RandomRanges ranges = new RandomRanges(seed, () -> newMemory(budgetBytes));
        for (int event = 0; event < 6_000; event++) {
            ranges.step();
        }
        ranges.checkAllAndClose();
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

    @Test
    void theHandleOfAnEvictedKeyIsRefusedEvenWhenTheKeyIsBack() {
        ModelEpoch epoch = storedWith("a", "stored").successorIn(newMemory(1));
        KeyHandle stale = epoch.open("a");
        epoch.sweepHard();
        set(epoch, "a", "new");

        List<ThrowingCallable> uses = List.of(
                () -> epoch.backend.apply(stale, new WriteSet(), 9),
                () -> epoch.backend.load(stale, allOf(VALUE, "a"), () -> {}),
                () -> epoch.begin(stale),
                () -> stale.setRetained(true));

        uses.forEach(use -> assertThatThrownBy(use).hasMessageContaining("evicted"));
        assertThat(valueOf(epoch, "a")).isEqualTo("new");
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
