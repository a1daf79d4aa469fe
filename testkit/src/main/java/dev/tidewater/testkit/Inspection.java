package dev.tidewater.testkit;

import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.Stage;
import dev.tidewater.api.View;
import dev.tidewater.api.spi.StoredState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stands in for a stage's view, so that an ordinary read shows a test a key's state, and counts its timers' calls. */
final class Inspection {
    private @Nullable Consumer<KeyState> looking;
    private long timerCalls;

    long timerCalls() {
        return timerCalls;
    }

    Job of(Job job) {
        return new Job(job.stages().stream().<Stage<?, ?>>map(this::of).toList());
    }

    /** A look that finds state missing from memory is abandoned and repeated, so the last one counts. */
    <T> @Nullable T look(Function<KeyState, @Nullable T> look, Runnable read) {
        List<@Nullable T> seen = new ArrayList<>();
        looking = state -> seen.add(look.apply(state));
        try {
            read.run();
        } finally {
            looking = null;
        }
        return seen.isEmpty() ? null : seen.getLast();
    }

    private <K, V> Stage<K, V> of(Stage<K, V> stage) {
        if (!stage.admitsState()) {
            return stage;
        }
        View<K> view = (key, state) -> {
            if (looking != null) {
                looking.accept(StoredState.asDeclared(stage, state));
                return null;
            }
            View<K> own = stage.view();
            if (own == null) {
                throw new UnsupportedOperationException("stage " + stage.name() + " has none; see answering(...)");
            }
            return own.read(key, state);
        };
        return stage.withView(view).aroundTimers(onTimer -> (key, timer, context) -> {
            timerCalls++;
            onTimer.onTimer(key, timer, context);
        });
    }
}
