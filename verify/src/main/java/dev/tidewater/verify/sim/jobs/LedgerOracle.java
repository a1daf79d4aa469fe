package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Context;
import dev.tidewater.api.FencingToken;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timers;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.verify.sim.jobs.Ledger.Line;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The right answers: it runs the job on each event as it enters the input, with nothing that can fail. */
public final class LedgerOracle {
    /** Where a record is in the input. */
    public record Place(int partition, long offset) {}

    /**
     * A key after one of its events.
     *
     * @param book the key of the event's record in {@link Ledger#ENTRIES}, if it has one
     * @param moved where the event lies, if a growth has put it in another partition. The offset is then that of the key's last event at home
     */
    public record Version(
            long offset,
            Line line,
            @Nullable String book,
            byte[] view,
            @Nullable Place moved) {}

    /** A key's versions, the one after its first event first. */
    public record History(String key, int partition, PlainState state, List<Version> versions) {
        /** The input grows only once the job has had all its earlier events. */
        public int countAt(ReadAnswer answer) {
            Place reached = new Place(answer.partition().orElse(partition), answer.offset());
            int count = versions.size();
            while (count > 0 && !isBefore(versions.get(count - 1), reached)) {
                count--;
            }
            return count;
        }

        private boolean isBefore(Version version, Place reached) {
            Place place = version.moved == null ? new Place(partition, version.offset) : version.moved;
            return place.partition == reached.partition ? place.offset < reached.offset : version.moved == null;
        }
    }

    private final Map<String, History> histories = new LinkedHashMap<>();
    private final Map<Place, Entry> deadLetters = new LinkedHashMap<>();
    private final Set<Lookups.Request> firstLookups = new HashSet<>();
    private int entries;

    public History declare(String key, int partition) {
        return histories.computeIfAbsent(key, _ -> new History(key, partition, new PlainState(), new ArrayList<>()));
    }

    public void apply(History history, LedgerEvent event, long offset, long timestampMillis) {
        apply(history, event, offset, timestampMillis, null);
    }

    /** For an event that a growth has put in another partition than its key's first. */
    public void applyMoved(History history, LedgerEvent event, Place place, long timestampMillis) {
        // The last event of the first partition is committed first.
        apply(history, event, history.versions.getLast().offset, timestampMillis, place);
    }

    private void apply(History history, LedgerEvent event, long offset, long timestampMillis, @Nullable Place moved) {
        Call call = new Call(history.state, timestampMillis);
        Ledger.apply(history.key, event, call);
        byte[] view = Objects.requireNonNull(Ledger.view(history.key, history.state));
        history.versions.add(new Version(offset, Objects.requireNonNull(call.line), call.book, view, moved));
        entries += call.book == null ? 0 : 1;
        if (call.lookup != null) {
            firstLookups.add(call.lookup);
        }
    }

    /** Whether an event makes this request, if enough of its earlier ones fail. */
    public boolean makes(Lookups.Request request) {
        return firstLookups.contains(
                new Lookups.Request(request.key(), request.call(), request.turn(), request.state(), 0));
    }

    public void reject(Place place, Entry record) {
        deadLetters.put(place, record);
    }

    public Collection<History> histories() {
        return histories.values();
    }

    public History history(String key) {
        History history = histories.get(key);
        if (history == null) {
            throw new Violation("P1", "there is a result for " + key + ", which had no events");
        }
        return history;
    }

    /** The version that a result claims to be. */
    public Version version(Line line) {
        List<Version> versions = history(line.key()).versions;
        if (line.count() < 1 || line.count() > versions.size()) {
            throw new Violation("P1", line + " counts more than the " + versions.size() + " events that were sent");
        }
        return versions.get(line.count() - 1);
    }

    public Map<Place, Entry> deadLetters() {
        return deadLetters;
    }

    public int entries() {
        return entries;
    }

    private static final class Call implements Context {
        private final KeyState state;
        private final long timestampMillis;
        private @Nullable Line line;
        private @Nullable String book;
        private Lookups.@Nullable Request lookup;

        Call(KeyState state, long timestampMillis) {
            this.state = state;
            this.timestampMillis = timestampMillis;
        }

        @Override
        public <K, V> void emit(Output<K, V> output, K key, V value) {
            line = (Line) value;
            if (!output.upserts()) {
                book = (String) key;
            }
        }

        @Override
        @SuppressWarnings("unchecked") // The ledger's services answer with the request.
        public <Q, A> A call(Service<Q, A> service, Q request) {
            lookup = lookup == null ? (Lookups.Request) request : lookup;
            return (A) new Lookups.Answer((Lookups.Request) request, new FencingToken(0, 0, 0));
        }

        @Override
        public Timers timers() {
            throw new UnsupportedOperationException("the ledger has no timers");
        }

        @Override
        public long timestampMillis() {
            return timestampMillis;
        }

        @Override
        public <T> ValueState<T> state(ValueSpec<T> spec) {
            return state.state(spec);
        }

        @Override
        public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
            return state.state(spec);
        }

        @Override
        public <T> ListState<T> state(ListSpec<T> spec) {
            return state.state(spec);
        }
    }
}
