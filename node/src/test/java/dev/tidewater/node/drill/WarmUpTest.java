package dev.tidewater.node.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.node.setup.JobChoice;
import dev.tidewater.node.setup.LoadedJob;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final AtomicReference<InputSample> input = new AtomicReference<>(InputSample.EMPTY);
    private final AtomicInteger samplings = new AtomicInteger();
    private final AtomicInteger calls = new AtomicInteger();
    private Optional<WarmUp> started = Optional.empty();
    private boolean allowsWarmUp = true;

    @TempDir
    Path directory;

    @AfterEach
    void stop() {
        started.ifPresent(WarmUp::stop);
        await().atMost(PATIENCE)
                .until(() -> Thread.getAllStackTraces().keySet().stream()
                        .noneMatch(thread -> thread.getName().equals("warm-up-round")));
    }

    @Test
    void inputThatComesLateReachesEveryStageAndItsTimersButNoService() {
        AtomicInteger asked = new AtomicInteger();
        AtomicInteger served = new AtomicInteger();
        AtomicInteger fired = new AtomicInteger();
        Service<String, Integer> service = Service.of("outside", _ -> served.incrementAndGet());
        Output<String, String> onward = Output.internal("onward", Codecs.STRING, Codecs.STRING);
        // A sample is drilled only once, at a low priority, so that drill must not end before this test stops waiting.
        WarmUp warmUp = begin(
                PATIENCE.dividedBy(20),
                () -> timed("clicks")
                        .writing(onward)
                        .process((user, page, context) -> {
                            switch (page) {
                                case "throw" -> throw new IllegalStateException(user);
                                case "ask" -> {
                                    asked.incrementAndGet();
                                    context.call(service, user);
                                }
                                default -> context.emit(onward, user, page);
                            }
                        })
                        .then(timed("silent").writing(onward).process((_, _, _) -> {}))
                        .then(Job.reading(onward)
                                .onTimer((_, _, _) -> fired.incrementAndGet())
                                .process((_, _, context) -> context.timers()
                                        .set(Timer.inEventTime((context.timestampMillis() / 60_000 + 1) * 60_000)))));
        await().atMost(PATIENCE).until(warmUp::isWarm);

        input.set(sampleOf("throw", "ask", "/home"));

        await().atMost(PATIENCE).until(() -> fired.get() > 1 && asked.get() > 1);
        assertThat(served).hasValue(0);
        assertThat(warmUp.isWarm()).isTrue();
    }

    @Test
    void aCallThatHangsEndsTheWarmUpAndIsInterrupted() {
        AtomicInteger interrupts = new AtomicInteger();
        input.set(sampleOf("/home"));
        WarmUp warmUp = begin(() -> timed("clicks").process((_, _, _) -> {
            try {
                if (calls.incrementAndGet() == 1) {
                    new CountDownLatch(1).await();
                }
            } catch (InterruptedException e) {
                interrupts.incrementAndGet();
            }
        }));

        await().atMost(PATIENCE).until(() -> warmUp.isWarm() && interrupts.get() == 1);
    }

    @Test
    void aJobThatOptsOutIsNeitherSampledNorRun() {
        input.set(sampleOf("/home"));
        WarmUp warmUp = begin(() -> timed("clicks").withoutWarmUp().process((_, _, _) -> calls.incrementAndGet()));

        await().atMost(PATIENCE).until(warmUp::isWarm);
        assertThat(samplings).hasValue(0);
        assertThat(calls).hasValue(0);
    }

    @Test
    void ofAJobThatHasNotAllowedItOnlyTheCodecsOfWhatItReadsAreRunAndOnlyUntilTheWorkerIsNeeded() {
        allowsWarmUp = false;
        CountingCodec ofInput = new CountingCodec();
        CountingCodec ofOutput = new CountingCodec();
        CountingCodec between = new CountingCodec();
        Output<String, String> onward = Output.internal("onward", Codecs.STRING, between);
        input.set(sampleOf("/home"));
        WarmUp warmUp = begin(() -> Job.reading("clicks", Codecs.STRING, ofInput)
                .writing(Output.appends("views", Codecs.STRING, ofOutput), onward)
                .process((_, _, _) -> calls.incrementAndGet())
                .then(Job.reading(onward).process((_, _, _) -> calls.incrementAndGet())));

        await().atMost(PATIENCE).until(() -> warmUp.isWarm() && ofInput.decoded.get() > 1000);
        warmUp.stop();
        await().atMost(PATIENCE)
                .until(() -> Thread.getAllStackTraces().keySet().stream()
                        .noneMatch(thread -> thread.getName().equals("warm-up")));
        assertThat(between.decoded).hasValueGreaterThan(900);
        assertThat(ofOutput.decoded).hasValue(0);
        assertThat(calls).hasValue(0);
    }

    @Test
    void theClassesThatAProviderLeadsToAreLoadedButNotInitialized() {
        List<String> roots = List.of(Provider.class.getName());
        AtomicInteger steps = new AtomicInteger();

        assertThat(ClassPreloader.load(getClass().getClassLoader(), roots, () -> steps.incrementAndGet() > 20))
                .contains(Library.class.getName());
    }

    private static final class Provider implements Supplier<Object> {
        @Override
        public Object get() {
            return Library.UNSAFE_TO_MAKE;
        }
    }

    private static final class Library {
        static final Object UNSAFE_TO_MAKE = List.of().getFirst();
    }

    private static final class CountingCodec implements Codec<String> {
        final AtomicInteger decoded = new AtomicInteger();

        @Override
        public byte[] encode(String value) {
            return Codecs.STRING.encode(value);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            decoded.incrementAndGet();
            return Codecs.STRING.decode(bytes, offset, length);
        }
    }

    /** Its events never change their time, as in a sample that is played again. */
    private static Stage.Builder<String, String> timed(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING).eventTime(EventTime.of(_ -> 0, Duration.ZERO));
    }

    private static InputSample sampleOf(String... pages) {
        List<Entry> entries = Stream.of(pages)
                .map(page -> new Entry(Codecs.STRING.encode("ann"), Codecs.STRING.encode(page), List.of()))
                .toList();
        return new InputSample(Map.of("clicks", entries), Map.of("onward", entries), Map.of("views", entries), 1);
    }

    private WarmUp begin(Supplier<Job> jobs) {
        return begin(Duration.ofSeconds(1), jobs);
    }

    /** @param patience a drill lasts twenty times as long at most */
    private WarmUp begin(Duration patience, Supplier<Job> jobs) {
        ClassLoader loader = getClass().getClassLoader();
        LoadedJob loaded = new LoadedJob(
                "test",
                jobs.get(),
                () -> new LoadedJob.Copy(jobs.get(), loader),
                JobChoice.NONE,
                "",
                loader,
                allowsWarmUp);
        WarmUp warmUp = WarmUp.begin(loaded, "", Optional.empty(), directory.resolve("scratch"), patience);
        started = Optional.of(warmUp);
        warmUp.sampleWith(() -> {
            samplings.incrementAndGet();
            return input.get();
        });
        return warmUp;
    }
}
