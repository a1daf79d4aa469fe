package dev.tidewater.node.drill;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Output;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.node.setup.LoadedJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the real job's codecs on a sample. They are most of a job's code, and otherwise a new owner spends its first second
 * loading and interpreting a JSON or Avro library. That is safe without asking, since a {@link Codec} keeps no state that changes
 * its results and may be called on any thread.
 *
 * <p>The codecs of inputs and internal topics decode records that they have decoded before, on another worker. An output's can only get a value to encode
 * by decoding one, which the job itself never does. A hand-written one may not be ready for that, so it needs the provider's leave.
 */
final class CodecDrill {
    private static final String SHIPPED_CODECS = "dev.tidewater.codecs.";

    /** The optimizing compiler takes up a method after some thousands of calls. */
    private static final int MIN_ROUNDS = 15_000;

    private static final int ROUNDS_PER_REST = 32;
    private static final Duration REST = Duration.ofMillis(1);
    private static final Duration STOP_PATIENCE = Duration.ofMillis(50);

    private record Exercise(List<byte[]> samples, Consumer<byte[]> action) {}

    private final LoadedJob loaded;
    private final ReentrantLock inCodec = new ReentrantLock();
    private volatile boolean stopped;

    CodecDrill(LoadedJob loaded) {
        this.loaded = loaded;
    }

    /** Blocks until the compiler has little left to do, or the time is up, or it is stopped. */
    void run(InputSample sample, Duration longest) {
        List<Exercise> exercises = exercisesOn(sample);
        CompilerWatch compiler = new CompilerWatch();
        long endNanos = System.nanoTime() + longest.toNanos();
        for (int round = 0; !stopped && System.nanoTime() < endNanos; round++) {
            for (Exercise exercise : exercises) {
                perform(exercise, round);
            }
            if (round % ROUNDS_PER_REST == 0) {
                if (compiler.isQuiet() && round >= MIN_ROUNDS) {
                    return;
                }
                LockSupport.parkNanos(REST.toNanos());
            }
        }
    }

    /** Waits briefly for the call in progress, to spare even a codec that is not as thread-safe as it should be. */
    void stop() {
        stopped = true;
        try {
            if (inCodec.tryLock(STOP_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
                inCodec.unlock();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void perform(Exercise exercise, int round) {
        inCodec.lock();
        try {
            if (!stopped) {
                exercise.action()
                        .accept(exercise.samples()
                                .get(round % exercise.samples().size()));
            }
        } catch (RuntimeException _) {
            // A sample has bad records too.
        } finally {
            inCodec.unlock();
        }
    }

    private List<Exercise> exercisesOn(InputSample sample) {
        List<Exercise> exercises = new ArrayList<>();
        for (Stage<?, ?> stage : loaded.job().stages()) {
            List<Entry> records = sample.topics().getOrDefault(stage.input(), List.of());
            exercises.add(new Exercise(partsOf(records, Entry::key), reading(stage.keyCodec())));
            exercises.add(new Exercise(partsOf(records, Entry::value), reading(stage.valueCodec())));
            List<Entry> events = sample.internal().getOrDefault(stage.name(), List.of());
            exercises.add(new Exercise(partsOf(events, Entry::key), passingOn(stage.keyCodec())));
            exercises.add(new Exercise(partsOf(events, Entry::value), passingOn(stage.valueCodec())));
        }
        for (Output<?, ?> output : loaded.job().outputs()) {
            List<Entry> records = sample.results().getOrDefault(output.topic(), List.of());
            exercises.add(new Exercise(partsOf(records, Entry::key), rewriting(output.keyCodec())));
            exercises.add(new Exercise(partsOf(records, Entry::value), rewriting(output.valueCodec())));
        }
        exercises.removeIf(exercise -> exercise.samples().isEmpty());
        return exercises;
    }

    /** The job sets a record with no key aside unread. */
    private static List<byte[]> partsOf(List<Entry> records, Function<Entry, byte @Nullable []> part) {
        return records.stream()
                .filter(record -> record.key() != null)
                .map(part)
                .filter(Objects::nonNull)
                .toList();
    }

    private static Consumer<byte[]> reading(Codec<?> codec) {
        return bytes -> codec.decodeInput(bytes, 0, bytes.length);
    }

    private static <T> Consumer<byte[]> passingOn(Codec<T> codec) {
        return bytes -> codec.encode(codec.decode(bytes, 0, bytes.length));
    }

    private <T> Consumer<byte[]> rewriting(Codec<T> codec) {
        if (!loaded.allowsWarmUp() && !isShipped(codec)) {
            return _ -> {};
        }
        if (codec instanceof RemoteSchemaCodec<T>) {
            // This also has the schema's id looked up before any event waits for it.
            return bytes -> codec.encodeOutput(codec.decodeInput(bytes, 0, bytes.length));
        }
        return bytes -> codec.encodeOutput(codec.decode(bytes, 0, bytes.length));
    }

    /** By name, since a job brings its own copy of those classes. */
    private static boolean isShipped(Codec<?> codec) {
        return codec.equals(Codecs.STRING)
                || (codec.getClass().getName().startsWith(SHIPPED_CODECS)
                        && codec.parts().stream().allMatch(CodecDrill::isShipped));
    }
}
