package dev.tidewater.engine.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One backend in front of a source that is a sorted map. The source answers late, in any order, in small pages, and only with what was flushed. */
final class ModelEpoch implements PageSource {
    final StateMemory memory;
    final StateBackend backend;
    final SavedSet saved = new SavedSet(512);
    int loads;
    boolean isClosed;

    private final Random random;
    private final CallState call;
    private final List<Runnable> answers = new ArrayList<>();
    private final Map<String, TreeMap<byte[], byte[]>> written = new HashMap<>();
    private final Map<String, TreeMap<byte[], byte[]>> flushed = new HashMap<>();
    private long commit = 1;
    private KeyHandle running;

    ModelEpoch(StateMemory memory, long seed) {
        this.memory = memory;
        this.random = new Random(seed);
        this.backend = memory.newBackend(this);
        this.call = memory.newCalls().newCall(this::await, () -> {}, _ -> {}, KeySpelling.CANONICAL);
    }

    /** A later epoch of the same keys, whose source has all that this one has applied. */
    ModelEpoch successorIn(StateMemory itsMemory) {
        ModelEpoch next = new ModelEpoch(itsMemory, random.nextLong());
        next.startFrom(this, Slice.ALL);
        return next;
    }

    /** Gives its source what an earlier epoch has applied to the keys of a slice. */
    void startFrom(ModelEpoch earlier, Slice slice) {
        earlier.written.forEach((key, cells) -> {
            if (slice.contains(Keys.hash(Codecs.STRING.encode(key)))) {
                written.put(key, new TreeMap<>(cells));
                WriteSet all = new WriteSet();
                cells.forEach(all::put);
                saved.write(Codecs.STRING.encode(key), all);
            }
        });
        flush();
    }

    void close() {
        backend.freeze();
        backend.close();
        isClosed = true;
    }

    /** Passes on what the last call would like to have loaded. */
    void prefetch(String key) {
        backend.prefetch(open(key), call.prefetches());
    }

    /** Checks that each page has exactly the cells that have been applied between its bounds. */
    void assertHas(byte[] key, List<Page> pages) {
        TreeMap<byte[], byte[]> cells = cellsOf(written, Codecs.STRING.decode(key, 0, key.length));
        HexFormat hex = HexFormat.of();
        for (Page page : pages) {
            List<String> found = new ArrayList<>();
            for (CellReader cell = new CellReader().reset(page.cells()); cell.next(); ) {
                found.add(hex.formatHex(cell.copyName()) + hex.formatHex(cell.array(), cell.valueStart(), cell.end()));
            }
            assertThat(found)
                    .isEqualTo(cells.subMap(page.from(), page.until()).entrySet().stream()
                            .map(cell -> hex.formatHex(cell.getKey()) + hex.formatHex(cell.getValue()))
                            .toList());
        }
    }

    KeyHandle open(String key) {
        return backend.open(Codecs.STRING.encode(key));
    }

    /** Makes a call whose writes are not applied. */
    <T> T read(String key, Function<KeyState, T> function) {
        return run(key, null, false, function);
    }

    void write(String key, Consumer<KeyState> function) {
        run(key, null, false, state -> {
            function.accept(state);
            return true;
        });
        apply(key, call.writes());
    }

    <T> T run(String key, @Nullable Pins pins, boolean hot, Function<KeyState, T> function) {
        running = open(key);
        running.setRetained(true);
        call.begin(running, pins, hot);
        T result = function.apply(call);
        call.dropLoaded();
        running.setRetained(false);
        return result;
    }

    void begin(KeyHandle key) {
        call.begin(key, null, false);
    }

    WriteSet lastWrites() {
        return call.writes();
    }

    void apply(String key, WriteSet writes) {
        writes.encodeAllOf(open(key));
        backend.apply(open(key), writes, commit);
        saved.write(Codecs.STRING.encode(key), writes);
        TreeMap<byte[], byte[]> cells = cellsOf(written, key);
        writes.deletedRanges()
                .forEach(range -> cells.subMap(range.from(), range.until()).clear());
        for (int i = 0; i < writes.size(); i++) {
            byte[] value = writes.value(i);
            cells.compute(writes.name(i), (_, _) -> value);
        }
    }

    void flush() {
        written.forEach((key, cells) -> flushed.put(key, new TreeMap<>(cells)));
        backend.onFlushed(commit++);
    }

    void sweepHard() {
        for (int i = 0; i < 100; i++) {
            memory.sweep();
        }
    }

    void answerAll() {
        while (!answers.isEmpty()) {
            answerOne();
        }
    }

    @Override
    public void load(PageQuery query, int hash, boolean firstTouch, Consumer<List<Page>> then) {
        loads++;
        TreeMap<byte[], byte[]> stored = cellsOf(flushed, Codecs.STRING.decode(query.key(), 0, query.key().length));
        byte[] from = !query.backward()
                ? query.from()
                : stored.subMap(query.from(), false, query.until(), false).descendingKeySet().stream()
                        .skip(random.nextInt(10))
                        .findFirst()
                        .orElse(query.from());
        byte[] until = CellNames.LAST;
        int limit = 1 + random.nextInt(200);
        CellWriter cells = new CellWriter();
        for (Map.Entry<byte[], byte[]> cell : stored.tailMap(from).entrySet()) {
            byte[] name = cell.getKey();
            if (query.backward() ? CellNames.compare(name, query.until()) >= 0 : cells.size() >= limit) {
                until = name;
                break;
            }
            cells.add(name, name.length, cell.getValue(), 0, cell.getValue().length);
        }
        Page page = new Page(from, until, cells.toArray());
        answers.add(() -> then.accept(List.of(page)));
    }

    private Loaded await(PageQuery query) {
        List<Loaded> loaded = new ArrayList<>();
        backend.load(running, query, false, loaded::add);
        assertThat(loaded).as("a load that ended at once").isEmpty();
        while (loaded.isEmpty()) {
            answerOne();
            memory.sweep();
        }
        return loaded.getFirst();
    }

    private void answerOne() {
        answers.remove(random.nextInt(answers.size())).run();
    }

    private static TreeMap<byte[], byte[]> cellsOf(Map<String, TreeMap<byte[], byte[]>> keys, String key) {
        return keys.computeIfAbsent(key, _ -> new TreeMap<>(CellNames::compare));
    }
}
