package dev.tidewater.node.importing;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.api.spi.StoredFormats;
import dev.tidewater.api.spi.StoredState;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.StageIds;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.join.JoinState;
import dev.tidewater.engine.worker.join.JoinTimer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** What an import may write for one stage, and where. Methods throw {@link IllegalArgumentException} for what it may not. */
public final class StageLayout {
    /**
     * One state.
     *
     * @param spec as its author gave it
     * @param start what the names of its cells begin with or, if it expires, those of its staged cells
     */
    public record State(StateSpec spec, byte[] start, Optional<StoredExpiry> expiry) {
        State(StateSpec spec, Optional<StoredExpiry> expiry) {
            this(spec, CellNames.startOf((expiry.isPresent() ? EXPIRING : "") + spec.name()), expiry);
        }

        public Codec<?> valueCodec() {
            return switch (spec) {
                case ValueSpec<?> value -> value.codec();
                case MapSpec<?, ?> map -> map.valueCodec();
                case ListSpec<?> list -> list.codec();
            };
        }

        public String kind() {
            return switch (spec) {
                case ValueSpec<?> _ -> "a value";
                case MapSpec<?, ?> _ -> "a map";
                case ListSpec<?> _ -> "a list";
            };
        }

        /** Whether its cells are stored with others that can be worked out only once they are sorted. */
        boolean hasBookkeeping() {
            return expiry.isPresent() || spec instanceof ListSpec<?>;
        }
    }

    /** Keeps the staged cells of a state that expires apart from abandoned ones that have its author's name for it. */
    private static final String EXPIRING = "\u0001~";

    private final Set<String> takenAsBytes = new ConcurrentSkipListSet<>();
    private final Set<String> withKeptBytes = new ConcurrentSkipListSet<>();
    private final Stage<?, ?> stage;
    private final boolean hasEventTime;
    private final StageIds ids;
    private final Map<String, State> states = new LinkedHashMap<>();
    private volatile boolean keepsRecordBytes;

    StageLayout(Job job, Stage<?, ?> stage, StageIds ids) {
        this.stage = stage;
        this.hasEventTime = job.hasEventTime(stage);
        this.ids = ids;
        Map<String, StoredExpiry> expiring = StoredExpiry.of(stage);
        StoredState.of(stage).forEach((name, stored) -> {
            Optional<StoredExpiry> expiry = Optional.ofNullable(expiring.get(name));
            State state = new State(expiry.map(StoredExpiry::declared).orElse(stored), expiry);
            states.put(state.spec().name(), state);
        });
    }

    public Stage<?, ?> stage() {
        return stage;
    }

    boolean hasEventTime() {
        return hasEventTime;
    }

    public int partitions() {
        return ids.partitions();
    }

    /** Among the partitions of all stages. */
    public int idOf(int index) {
        return ids.idOf(index);
    }

    /** Among the partitions of all stages. */
    public int partitionOf(byte[] key) {
        if (stage.partitioner() == Partitioner.NONE) {
            throw new IllegalArgumentException("stage " + stage.name() + " has no keys, so it can have no state");
        }
        return idOf(Keys.partition(stage.partitioner(), key, 0, key.length, partitions()));
    }

    /** A re-keyed stage would never find a key in another spelling than its codec's. */
    public byte[] asStored(byte[] key, KeySpelling spelling) {
        return stage.keyLayout() == KeyLayout.REKEYED ? respelt(spelling.keysOf(stage), key) : key;
    }

    private static <K> byte[] respelt(Codec<K> codec, byte[] key) {
        try {
            return codec.encode(codec.decode(key, 0, key.length));
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("its key does not suit its codec: " + e.getMessage(), e);
        }
    }

    /** What a join or a window keeps in no schema while it holds records, or what mends leave, if this is the name of some. An export has it as bytes. */
    public Optional<State> ofHeldRecords(String name) {
        if (Stream.of(StoredFormats.HELD, MendRule.RECEIPTS, MendRule.RECORDS)
                .anyMatch(spec -> spec.name().equals(name))) {
            return Optional.of(new State(new MapSpec<>(name, Codecs.BYTES, Codecs.BYTES), Optional.empty()));
        }
        boolean isOfTurns = JoinState.isOfTurns(name);
        requireCanHold(isOfTurns);
        Optional<State> state = JoinState.AS_BYTES.stream()
                .filter(spec -> spec.name().equals(name) && (JoinState.isKeptBy(stage) || isOfTurns))
                .findAny()
                .map(spec -> new State(spec, Optional.empty()));
        state.filter(_ -> !JoinState.isNote(name)).ifPresent(_ -> keepsRecordBytes = true);
        return state;
    }

    /** Such a record lies before the exported offsets, so nothing would read it again. */
    private void requireCanHold(boolean isOfTurns) {
        if (isOfTurns && !stage.isInternal()) {
            throw new IllegalArgumentException(
                    "this is of a record that waited for its turn before a broadcast lookup, and stage " + stage.name()
                            + " could not finish it without being re-keyed. Start a job from the savepoint, let it catch up,"
                            + " and export a savepoint of that job which you take while the broadcast tables are quiet");
        }
    }

    /** Whether some cells hold values of the stage's internal topic, as the exported code encoded them. */
    boolean keepsRecordBytes() {
        return keepsRecordBytes;
    }

    public boolean declares(String name) {
        return states.containsKey(name);
    }

    public Set<String> declared() {
        return states.keySet();
    }

    public State state(String name) {
        State state = states.get(name);
        if (state == null) {
            throw new IllegalArgumentException(
                    "stage " + stage.name() + " declares no state '" + name + "'; it has " + states.keySet());
        }
        return state;
    }

    /** The declared state whose cells are staged under a name, if there is one. */
    Optional<State> stagedAs(String name) {
        boolean expires = name.startsWith(EXPIRING);
        return Optional.ofNullable(states.get(expires ? name.substring(EXPIRING.length()) : name))
                .filter(state -> state.expiry().isPresent() == expires);
    }

    /** State that the job keeps without declaring it, whose cells are taken as they are. */
    public State undeclared(String name) {
        if (name.startsWith("\u0001")
                || stage.states().stream().anyMatch(spec -> spec.name().equals(name))) {
            throw new IllegalArgumentException(
                    "the state '" + name + "' is kept by Tidewater itself, and cannot be given");
        }
        takenAsBytes.add(name);
        return new State(new MapSpec<>(name, Codecs.BYTES, Codecs.BYTES), Optional.empty());
    }

    /** The names that have been {@linkplain #undeclared asked for}. */
    Set<String> takenAsBytes() {
        return takenAsBytes;
    }

    /** Notes that a cell of a declared state goes in as the bytes that were given, and was not rebuilt from its fields. */
    public void noteKeptBytes(String name) {
        withKeptBytes.add(name);
    }

    boolean keepsBytesOf(String storedName) {
        return StoredState.of(stage).entrySet().stream()
                .anyMatch(
                        state -> state.getValue().name().equals(storedName) && withKeptBytes.contains(state.getKey()));
    }

    public void requireCanFire(Timer timer) {
        boolean isTurn = KeyedTimer.Line.of(timer) == KeyedTimer.Line.TURNS;
        requireCanHold(isTurn);
        if (stage.onTimer() == null
                && !isTurn
                && (!JoinState.isKeptBy(stage) || JoinTimer.of(timer).isEmpty())) {
            throw new IllegalArgumentException(
                    "stage " + stage.name() + " has no onTimer(...), so it can have no timers");
        }
        if (timer.domain() == Timer.Domain.EVENT_TIME && !hasEventTime) {
            throw new IllegalArgumentException(
                    "stage " + stage.name() + " has no event time, so this timer would never fire");
        }
    }
}
