package dev.tidewater.node.importing;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyWriter;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.StateGenerator;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.node.problem.ProblemException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state that a job's own {@link StateGenerator} makes. A cell's origin is the number of the call that gave its key. */
public final class GeneratedState implements Import.Source {
    private static final int MAX_SHOWN_KEY_LENGTH = 200;

    private final StateGenerator generator;
    private final Map<String, String> arguments;
    private final AtomicLong calls = new AtomicLong();

    /** Kept in case the generator swallows it, or gets it on a thread of its own. */
    private volatile @Nullable ProblemException refusal;

    private volatile boolean returned;

    public GeneratedState(StateGenerator generator, Map<String, String> arguments) {
        this.generator = generator;
        this.arguments = arguments;
    }

    /** Loads a generator by the name of its class. */
    public static GeneratedState load(String name, ClassLoader loader, Map<String, String> arguments) {
        try {
            return new GeneratedState(
                    Class.forName(name, true, loader)
                            .asSubclass(StateGenerator.class)
                            .getConstructor()
                            .newInstance(),
                    arguments);
        } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
            throw new ProblemException(
                    "--generator " + name
                            + " must be a public StateGenerator in the job's jars, with a public constructor without arguments: "
                            + Objects.requireNonNullElse(e.getCause(), e),
                    e);
        }
    }

    @Override
    public void feed(Import into) {
        try {
            generator.generateWith(arguments, (stage, key, state) -> write(into, stage, key, state));
        } catch (Exception | LinkageError | AssertionError e) {
            throw Objects.requireNonNullElseGet(refusal, () -> failure("", e));
        } finally {
            returned = true;
        }
        if (refusal != null) {
            throw refusal;
        }
    }

    @Override
    public String describeRepeat(StageLayout stage, byte[] key, long firstOrigin, long secondOrigin) {
        return "the generator gave the key '%s' of stage %s twice, as its keys number %d and %d; give all of a key's state at once"
                .formatted(
                        stage.stage().keyCodec().decode(key, 0, key.length),
                        stage.stage().name(),
                        firstOrigin,
                        secondOrigin);
    }

    private void write(Import into, String stageName, Object typedKey, Consumer<KeyWriter> state) {
        if (returned) {
            throw new IllegalStateException("the generator has returned, so the key '" + typedKey + "' comes too late");
        }
        long call = calls.incrementAndGet();
        try {
            StageLayout stage = into.stage(stageName);
            byte[] key = encode(KeySpelling.CANONICAL.keysOf(stage.stage()), typedKey);
            int partition = stage.partitionOf(key);
            if (into.takes(stage, partition, key)) {
                into.submit(into.laneOf(partition), writer -> {
                    try {
                        writer.stage(partition, key, new Cell(Cell.KEY, Cell.NONE, Cell.NONE, call));
                        state.accept(
                                new OneKey(writer, stage, partition, key, call, new HashMap<>(), OptionalLong.empty()));
                    } catch (RuntimeException e) {
                        throw failure(at(typedKey), e);
                    }
                });
            }
        } catch (RuntimeException e) {
            ProblemException problem = e instanceof ProblemException earlier ? earlier : failure(at(typedKey), e);
            refusal = problem;
            throw problem;
        }
    }

    private static String at(Object key) {
        String text = String.valueOf(key);
        return " at the key '"
                + (text.length() > MAX_SHOWN_KEY_LENGTH ? text.substring(0, MAX_SHOWN_KEY_LENGTH) + "..." : text) + "'";
    }

    /** Names the line of the generator's own code that was running. */
    private ProblemException failure(String where, Throwable cause) {
        String line = Arrays.stream(cause.getStackTrace())
                .filter(frame -> frame.getClassName()
                        .startsWith(generator.getClass().getNestHost().getName()))
                .findFirst()
                .map(frame -> " (" + frame.getFileName() + ":" + frame.getLineNumber() + ")")
                .orElse("");
        return new ProblemException("the generator failed" + where + line + ": " + cause, cause);
    }

    @SuppressWarnings("unchecked") // A value of another type fails in the codec.
    private static byte[] encode(Codec<?> codec, @Nullable Object value) {
        return ((Codec<Object>) codec).encode(Objects.requireNonNull(value, "a key or a value is null"));
    }

    /** It encodes with the codecs that the stage declares, since those are what the manifest names. */
    private record OneKey(
            PartitionWriter writer,
            StageLayout stage,
            int partition,
            byte[] key,
            long call,
            Map<String, Long> listSizes,
            OptionalLong expiresMillis)
            implements KeyWriter {
        @Override
        public <T> void set(ValueSpec<T> spec, T value) {
            write(declared(spec), Cell.NONE, value);
        }

        @Override
        public <K, V> void put(MapSpec<K, V> spec, K mapKey, V value) {
            StageLayout.State state = declared(spec);
            write(state, encode(((MapSpec<?, ?>) state.spec()).keyCodec().canonical(), mapKey), value);
        }

        @Override
        public <T> void add(ListSpec<T> spec, T value) {
            write(declared(spec), Codecs.LONG.encode(listSizes.merge(spec.name(), 1L, Long::sum) - 1), value);
        }

        @Override
        public void setTimer(Timer timer) {
            stage.requireCanFire(timer);
            writer.stage(partition, key, Cell.of(key, timer, call));
        }

        @Override
        public KeyWriter expiringAt(long millis) {
            return new OneKey(writer, stage, partition, key, call, listSizes, OptionalLong.of(millis));
        }

        private StageLayout.State declared(StateSpec spec) {
            StageLayout.State state = stage.state(spec.name());
            if (state.spec().getClass() != spec.getClass()) {
                throw new IllegalArgumentException("the state '" + spec.name() + "' is " + state.kind());
            }
            return state;
        }

        private void write(StageLayout.State state, byte[] subKey, @Nullable Object value) {
            Cell cell = Cell.of(key, state, subKey, encode(state.valueCodec(), value), expiresMillis, call);
            if (state.hasBookkeeping()) {
                writer.stage(partition, key, cell);
            } else {
                writer.put(partition, key, cell.state(), subKey, cell.value());
            }
        }
    }
}
