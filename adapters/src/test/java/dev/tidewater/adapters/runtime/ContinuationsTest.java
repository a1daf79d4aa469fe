package dev.tidewater.adapters.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Coroutine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ContinuationsTest {
    private final List<String> steps = new ArrayList<>();

    @Test
    void coroutinesTakeTurnsOnTheCallingThread() {
        Thread caller = Thread.currentThread();
        List<Coroutine> both = List.of("a", "b").stream()
                .map(name -> coroutine(self -> {
                    steps.add(name + " begins");
                    steps.add(name + " goes on: " + (self.suspend() && Thread.currentThread() == caller));
                }))
                .toList();

        both.forEach(Coroutine::run);
        both.reversed().forEach(Coroutine::run);

        assertThat(steps).containsExactly("a begins", "b begins", "b goes on: true", "a goes on: true");
    }

    /** The next coroutine to want that monitor would block the thread for good. */
    @Test
    void oneThatHoldsAMonitorIsNotSuspended() {
        Map<String, Boolean> cache = new ConcurrentHashMap<>();

        coroutine(self -> cache.computeIfAbsent("suspended", _ -> self.suspend()))
                .run();

        assertThat(cache).containsEntry("suspended", false);
    }

    @Test
    void aMonitorOfItsCallerDoesNotCount() {
        synchronized (steps) {
            coroutine(self -> steps.add("suspended: " + self.suspend())).run();
        }

        assertThat(steps).isEmpty();
    }

    @Test
    void oneUnderANativeFrameIsNotSuspended() {
        coroutine(self -> {
                    Initialized.action = () -> steps.add("suspended: " + self.suspend());
                    Initializing.touch();
                })
                .run();

        assertThat(steps).containsExactly("suspended: false");
    }

    private static Coroutine coroutine(Consumer<Coroutine> code) {
        List<Coroutine> self = new ArrayList<>();
        self.add(Continuations.of(() -> code.accept(self.getFirst())));
        return self.getFirst();
    }

    private static final class Initialized {
        static Runnable action = () -> {};
    }

    /** The JVM runs a class's initializer from native code. */
    private static final class Initializing {
        static {
            Initialized.action.run();
        }

        static void touch() {}
    }
}
