package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The wait of a worker that has been asked to exit. It only says so in its heartbeats and goes on working; the controller
 * releases or fences it. Giving up is as safe as being killed, and costs the same failover.
 */
public final class GracefulShutdown {
    /** Several times what a standby controller needs to take over. */
    private static final int TIMEOUTS_WITHOUT_CONTROLLER = 10;

    /** A peer is far quicker than the store, so it serves its files for at least this long. A spot machine gets 30 s of notice or more. */
    private static final Duration MAX_TIME_TO_SERVE = Duration.ofSeconds(15);

    private static final int TIMEOUTS_TO_SERVE = 10;

    private static final Duration TIME_TO_PUBLISH = Duration.ofMillis(1_500);

    /** Why the worker may exit now. */
    public enum Outcome {
        /** It holds nothing that the job needs. */
        DRAINED,
        /** Its term is over, most likely because no worker is left to take its ranges. */
        FENCED,
        NO_CONTROLLER,
        OUT_OF_TIME
    }

    private final Loop loop;
    private final Settings settings;
    private final WorkerTerm term;
    private final EarlyExit earlyExit;
    private final Consumer<Outcome> then;
    private final long startNanos;
    private final long deadlineNanos;
    private boolean holding;
    private boolean over;

    GracefulShutdown(Loop loop, Settings settings, WorkerTerm term, Duration patience, Consumer<Outcome> then) {
        this.loop = loop;
        this.settings = settings;
        this.term = term;
        this.earlyExit = term.earlyExit();
        this.then = then;
        this.startNanos = loop.nanos();
        this.deadlineNanos = startNanos + patience.toNanos();
    }

    void watch() {
        if (over) {
            return;
        }
        holding = term.holdsRanges();
        long silentNanos = loop.nanos() - Math.max(startNanos, term.controllerHeardNanos());
        if (loop.nanos() >= deadlineNanos) {
            giveUp(Outcome.OUT_OF_TIME);
        } else if (silentNanos
                >= (holding ? TIMEOUTS_WITHOUT_CONTROLLER : 1)
                        * settings.failureTimeout().toNanos()) {
            giveUp(Outcome.NO_CONTROLLER);
        } else {
            long serveNanos = Math.min(
                    MAX_TIME_TO_SERVE.toNanos(),
                    TIMEOUTS_TO_SERVE * settings.failureTimeout().toNanos());
            if (loop.nanos() - startNanos >= serveNanos) {
                earlyExit.ifPossible(deadlineNanos - loop.nanos() > serveNanos, () -> giveUp(Outcome.DRAINED));
            }
            loop.schedule(settings.tickInterval(), this::watch);
        }
    }

    void onTermEnded(WorkerTerm.Ending ending) {
        end(ending == WorkerTerm.Ending.DISMISSED ? Outcome.DRAINED : Outcome.FENCED);
    }

    /** Its term may be finished only days later, when Kafka can no longer tell whether a last batch was written. */
    private void giveUp(Outcome outcome) {
        if (holding) {
            term.quit(() -> end(outcome));
            loop.schedule(TIME_TO_PUBLISH, () -> end(outcome));
        } else {
            end(outcome);
        }
    }

    private void end(Outcome outcome) {
        if (!over) {
            over = true;
            then.accept(holding ? outcome : Outcome.DRAINED);
        }
    }
}
