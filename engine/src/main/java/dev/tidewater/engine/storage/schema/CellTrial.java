package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tries one stage's codecs on stored cells. It finds what a schema cannot: a format that changed under the same name. */
public final class CellTrial {
    private static final int ENOUGH_CELLS = 5000;

    /** After a stage's name, it stands for its keys. A stage is often named as one of its states is. */
    private static final String KEYS = ":keys";

    /** Begins the format of {@link Codecs#record}, which lists its fields. */
    private static final String RECORD_FORMAT = "record/";

    private final Stage<?, ?> stage;
    private final Map<String, StateSpec> states;
    private final boolean triesKeys;
    private final IdentityHashMap<Codec<?>, Boolean> opaque = new IdentityHashMap<>();
    private final CellReader cell = new CellReader();
    private Optional<String> obstacle = Optional.empty();
    private int cellsTried;

    public CellTrial(Stage<?, ?> stage) {
        this(stage, Set.of());
    }

    /** @param skipped the states whose cells, and the stages whose keys, an operator vouches for */
    public CellTrial(Stage<?, ?> stage, Set<String> skipped) {
        this.stage = stage;
        this.triesKeys = stage.isInternal() && !skipped.contains(stage.name() + KEYS);
        this.states = stage.states().stream()
                .filter(spec -> !skipped.contains(spec.name()))
                .collect(Collectors.toMap(StateSpec::name, spec -> spec));
    }

    /** The first cell that could not be read, in words that speak of the code as "it". */
    public Optional<String> obstacle() {
        return obstacle;
    }

    public boolean hasSeenEnough() {
        return (states.isEmpty() && !triesKeys) || cellsTried >= ENOUGH_CELLS;
    }

    /** Tries the group that a cursor stands on. */
    public void run(Groups group) {
        if (triesKeys && obstacle.isEmpty()) {
            tryKey(group);
        }
        cell.reset(group);
        while (obstacle.isEmpty() && cell.next()) {
            StateSpec spec = states.get(CellNames.stateOf(cell.name(), cell.nameLength()));
            if (spec != null && !cell.isDeletion()) {
                cellsTried++;
                try {
                    stage.keyCodec().decode(group.array(), group.keyStart(), group.keyLength());
                    decode(spec);
                } catch (Throwable e) {
                    obstacle = Optional.of(
                            "its stage %s cannot decode a stored sample of the state '%s': %s. If the code before it could not either, give --skip-trial %s"
                                    .formatted(stage.name(), spec.name(), JobFailure.of(e), spec.name()));
                }
            }
        }
    }

    /** The job's own codec wrote the keys of an internal topic, whether or not their state is declared. */
    private void tryKey(Groups group) {
        byte[] key = Arrays.copyOfRange(group.array(), group.keyStart(), group.keyStart() + group.keyLength());
        if (Arrays.equals(key, KeyGroups.keyOf(KeyGroups.of(group.hash())))) {
            return;
        }
        if (states.isEmpty()) {
            cellsTried++;
        }
        try {
            requireSameKey(stage.keyCodec(), key, "it is now encoded differently, so its state would not be found");
        } catch (Throwable e) {
            obstacle = Optional.of(
                    "its stage %s cannot use a stored sample of its keys: %s. If their type and codec are as they were, and only decode to another form, as a set in JSON does, give --skip-trial %s"
                            .formatted(stage.name(), JobFailure.of(e), stage.name() + KEYS));
        }
    }

    private void decode(StateSpec spec) {
        Codec<?> values = switch (spec) {
            case ValueSpec<?> _ when !cell.isWholeState() -> throw new IllegalStateException("it is not a value");
            case ValueSpec<?> value -> value.codec();
            case ListSpec<?> list -> cell.isWholeState() ? Codecs.BYTES : list.codec();
            case MapSpec<?, ?> map -> {
                byte[] key = Arrays.copyOfRange(
                        cell.name(), CellNames.stateLength(cell.name(), cell.nameLength()), cell.nameLength());
                requireSameKey(
                        map.keyCodec(), key, "a map's key is now encoded differently, so its entry would not be found");
                yield map.valueCodec();
            }
        };
        // A copy, so that a codec which reads past the end fails here, and is not given its neighbour's bytes.
        requireNothingLost(
                values, Arrays.copyOfRange(cell.array(), cell.valueStart(), cell.valueStart() + cell.valueLength()));
    }

    /**
     * A codec that describes no fields, and claims no other format, must write again all that it has read. The order may differ,
     * as that of a set does, and it may write more, as for a new field.
     */
    private <T> void requireNothingLost(Codec<T> codec, byte[] stored) {
        T value = codec.decode(stored, 0, stored.length);
        if (!opaque.computeIfAbsent(codec, CellTrial::isOpaque)) {
            return;
        }
        byte[] again = codec.encode(value);
        if (!Arrays.equals(again, codec.encode(value))) {
            // It encrypts, say, so its bytes show nothing.
            return;
        }
        int[] written = new int[1 << Byte.SIZE];
        for (byte each : again) {
            written[Byte.toUnsignedInt(each)]++;
        }
        for (byte each : stored) {
            if (--written[Byte.toUnsignedInt(each)] < 0) {
                throw new IllegalStateException(
                        "its codec does not write again all that is stored, so its layout has changed;"
                                + " give the new layout a format() of its own, and list the stored one in olderFormats()");
            }
        }
    }

    private static boolean isOpaque(Codec<?> codec) {
        if (!codec.parts().isEmpty()) {
            return codec.olderFormats().isEmpty() && codec.parts().stream().allMatch(CellTrial::isOpaque);
        }
        return codec.olderFormats().isEmpty()
                && codec.describeFields().isEmpty()
                && !codec.format().startsWith(RECORD_FORMAT);
    }

    private static <K> void requireSameKey(Codec<K> codec, byte[] stored, String otherwise) {
        K key = codec.decode(stored, 0, stored.length);
        if (Stream.of(KeySpelling.values())
                .noneMatch(spelling ->
                        Arrays.equals(stored, spelling.applyTo(codec).encode(key)))) {
            throw new IllegalStateException(otherwise);
        }
    }
}
