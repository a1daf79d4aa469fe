package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A parallel stream may or may not use another thread, so these calls start one themselves. */
class OtherThreadsTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final MapSpec<Long, Long> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.LONG);
    private static final Service<String, String> ECHO = Service.of("echo", word -> word);

    @ParameterizedTest
    @ValueSource(strings = {"get", "put", "entries", "removeRange", "scan", "emit", "timer", "call"})
    void aContextThatIsUsedOnAnotherThreadFailsItsCall(String use) {
        JobHarness job = JobHarness.start(() -> Job.reading("in", Codecs.STRING, Codecs.STRING)
                .writing(OUT)
                .onTimer((_, _, _) -> {})
                .process((_, _, context) -> CompletableFuture.runAsync(
                                prepare(use, context),
                                task -> Thread.ofPlatform().start(task))
                        .join()));

        assertThatThrownBy(() -> job.input("in", Codecs.STRING, Codecs.STRING).send("k", "v"))
                .hasMessageContaining("only on the thread that called the job");
    }

    private static Runnable prepare(String use, Context context) {
        MapState<Long, Long> map = context.state(MAP);
        map.put(1L, 1L);
        Timers timers = context.timers();
        return switch (use) {
            case "get" -> () -> map.get(1L);
            case "put" -> () -> map.put(2L, 2L);
            case "entries" -> map::entries;
            case "removeRange" -> () -> map.removeRange(0L, 5L);
            case "scan" -> map.scan().iterator()::hasNext;
            case "emit" -> () -> context.emit(OUT, "k", "v");
            case "timer" -> () -> timers.set(Timer.inProcessingTime(1000));
            default -> () -> context.call(ECHO, "word");
        };
    }
}
