package dev.tidewater.verify.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.SavedCells;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.jobs.PlainState;
import dev.tidewater.verify.sim.world.Violation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * P10, for the {@link Ledger}: a savepoint holds each key exactly as it was at the offset that it gives for that key, which
 * is no earlier than anybody had been shown when it was begun, and the results before that offset had been published.
 */
public final class SavepointChecker implements SaveObserver {
    private final LedgerOracle oracle;
    private final ReadChecker reads;
    private final List<StateSpec> states;
    private final List<LedgerResult> published = new ArrayList<>();
    private final Map<SavepointId, Map<String, Consumer<ReadAnswer>>> readChecks = new HashMap<>();
    private final Map<SavepointId, Integer> publishedAtCut = new HashMap<>();

    public SavepointChecker(LedgerOracle oracle, ReadChecker reads, List<StateSpec> states) {
        this.oracle = oracle;
        this.reads = reads;
        this.states = states;
    }

    public void onPublished(LedgerResult result) {
        published.add(result);
    }

    @Override
    public void onBegun(SavepointId id) {
        Map<String, Consumer<ReadAnswer>> checks = new HashMap<>();
        oracle.histories().forEach(key -> checks.put(key.key(), reads.begin(key, false)));
        readChecks.put(id, checks);
    }

    @Override
    public void onCut(SavepointId id) {
        publishedAtCut.put(id, published.size());
    }

    /** Goes through it as an export does. */
    public void check(Savepoint savepoint, ObjectStore store) {
        Map<String, PlainState> saved = new HashMap<>();
        for (Checkpoint part : savepoint.parts()) {
            try {
                new SavedCells(store)
                        .forEach(
                                part,
                                (key, cell) -> take(
                                        cell, saved.computeIfAbsent(new String(key, UTF_8), _ -> new PlainState())));
            } catch (IOException e) {
                throw new Violation("P10", savepoint.id() + " cannot be read: " + e);
            }
        }
        saved.keySet().forEach(oracle::history);
        for (History key : oracle.histories()) {
            byte[] view = Ledger.view(key.key(), saved.getOrDefault(key.key(), new PlainState()));
            long offset = offsetOf(savepoint, key.partition(), Codecs.STRING.encode(key.key()));
            try {
                Objects.requireNonNull(Objects.requireNonNull(readChecks.get(savepoint.id()))
                                .get(key.key()))
                        .accept(new ReadAnswer(Optional.ofNullable(view), new Epoch(0), offset));
            } catch (Violation e) {
                throw new Violation("P10", "in " + savepoint.id() + ", " + e.getMessage());
            }
        }
    }

    /** What a job that starts from the savepoint must not publish again, and can count on. It must publish all the rest. */
    public List<LedgerResult> resultsBefore(Savepoint savepoint) {
        return published.subList(0, Objects.requireNonNull(publishedAtCut.get(savepoint.id()))).stream()
                .filter(result -> switch (result) {
                    case LedgerResult.Total total -> isIn(savepoint, total.line());
                    case LedgerResult.BookEntry entry -> isIn(savepoint, entry.line());
                    case LedgerResult.DeadLetter letter ->
                        letter.place().offset()
                                < offsetOf(
                                        savepoint,
                                        letter.place().partition(),
                                        letter.record().key());
                })
                .toList();
    }

    private boolean isIn(Savepoint savepoint, Ledger.Line line) {
        int partition = oracle.history(line.key()).partition();
        return oracle.version(line).offset() < offsetOf(savepoint, partition, Codecs.STRING.encode(line.key()));
    }

    /** A record with no key belongs to its partition's first range. */
    private static long offsetOf(Savepoint savepoint, int partition, byte @Nullable [] key) {
        int hash = key == null ? 0 : Keys.hash(key);
        List<Checkpoint> parts = savepoint.parts().stream()
                .filter(part -> part.range().contains(partition, hash))
                .toList();
        if (parts.size() != 1) {
            throw new Violation("P10", "a key is in " + parts.size() + " parts of " + savepoint);
        }
        return parts.getFirst().offsetOf(hash);
    }

    private void take(CellReader cell, PlainState state) {
        String name = CellNames.stateOf(cell.name(), cell.nameLength());
        for (StateSpec spec : states) {
            switch (spec) {
                case StateSpec _ when !spec.name().equals(name) -> {}
                case ValueSpec<?> value -> set(state, value, cell);
                case MapSpec<?, ?> map -> put(state, map, cell);
                case ListSpec<?> list -> add(state, list, cell);
            }
        }
    }

    private static <T> void set(PlainState state, ValueSpec<T> spec, CellReader cell) {
        state.state(spec).set(valueOf(spec.codec(), cell));
    }

    private static <K, V> void put(PlainState state, MapSpec<K, V> spec, CellReader cell) {
        int start = CellNames.stateLength(cell.name(), cell.nameLength());
        state.state(spec)
                .put(
                        spec.keyCodec().decode(cell.name(), start, cell.nameLength() - start),
                        valueOf(spec.valueCodec(), cell));
    }

    private static <T> void add(PlainState state, ListSpec<T> spec, CellReader cell) {
        if (!cell.isWholeState()) {
            state.state(spec).add(valueOf(spec.codec(), cell));
        }
    }

    private static <T> T valueOf(Codec<T> codec, CellReader cell) {
        return codec.decode(cell.array(), cell.valueStart(), cell.valueLength());
    }
}
