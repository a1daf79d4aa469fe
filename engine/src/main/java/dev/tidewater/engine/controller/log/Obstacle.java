package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why something that a controller keeps retrying fails, for its log and the status. It lapses when the failures stop. */
public final class Obstacle {
    private static final Logger LOG = LoggerFactory.getLogger(Obstacle.class);

    /** Longer than a call to Kafka can take to fail. */
    private static final long LAPSE_NANOS = Duration.ofSeconds(15).toNanos();

    private static final long REMINDER_NANOS = Duration.ofSeconds(30).toNanos();

    private final Loop loop;
    private String why = "";
    private long failedNanos;
    private long nextLogNanos;

    public Obstacle(Loop loop) {
        this.loop = loop;
        this.nextLogNanos = loop.nanos();
    }

    /** @param failure follows "the controller" */
    public void note(String failure) {
        why = failure;
        failedNanos = loop.nanos();
        if (failedNanos >= nextLogNanos) {
            nextLogNanos = failedNanos + REMINDER_NANOS;
            LOG.warn("This controller {}. It keeps trying", failure);
        }
    }

    public void noteIfFailed(String task, Result<?> result) {
        if (result instanceof Result.Failed<?> failed) {
            note("cannot " + task + ": " + failed.detail());
        }
    }

    /** Passes an answer on, after noting it if it is a failure. */
    public <T> Consumer<Result<T>> watching(String task, Consumer<Result<T>> then) {
        return result -> {
            noteIfFailed(task, result);
            then.accept(result);
        };
    }

    public void clear() {
        why = "";
    }

    public Optional<String> current() {
        return why.isEmpty() || loop.nanos() - failedNanos > LAPSE_NANOS ? Optional.empty() : Optional.of(why);
    }
}
