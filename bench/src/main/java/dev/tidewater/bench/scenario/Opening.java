package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.load.Cue;
import dev.tidewater.bench.report.Figures;
import dev.tidewater.bench.report.Stretch;
import java.time.Duration;

/**
 * Live traffic until the steady stretch can begin. On costly machines it is better to measure a lower rate, and say so,
 * than to measure a backlog that never ends; {@code --settle} asks for that.
 */
final class Opening {
    private static final Duration LOOK = Duration.ofSeconds(5);
    private static final int MAX_STEPS_DOWN = 4;
    private static final double STEP_DOWN = 2.0 / 3;

    private Opening() {}

    /** Returns the rate at which traffic now runs. */
    static double warmUp(Run run, Options options) throws InterruptedException {
        double rate = options.rate;
        run.announce(run.narrator().warmUp());
        if (options.settle.isZero()) {
            run.goLive(options.warmUp.plus(options.steady));
            run.watch("warm-up", Stretch.Kind.WARM_UP, options.warmUp);
            return rate;
        }
        run.load().give(new Cue.Live(run.nextMicros(), rate));
        run.watch("warm-up", Stretch.Kind.WARM_UP, options.warmUp);
        for (int step = 0; step < MAX_STEPS_DOWN && !settles(run, options.settle); step++) {
            run.note(format("not held: %.0f events/s, for %d s after the warm-up", rate, options.settle.toSeconds()));
            run.drain();
            rate *= STEP_DOWN;
            run.announce(format("That rate is not held; trying %,.0f events/s", rate));
            run.load().give(new Cue.Live(run.nextMicros(), rate));
        }
        run.expectFirstCommandAfter(options.steady);
        return rate;
    }

    /** Judges by this shard's events alone. */
    private static boolean settles(Run run, Duration limit) throws InterruptedException {
        for (Duration waited = Duration.ZERO; waited.compareTo(limit) < 0; waited = waited.plus(LOOK)) {
            Stretch look = run.watch("warm-up", Stretch.Kind.WARM_UP, LOOK);
            // Unanswered events are in no histogram yet, and unsent ones are not even counted.
            if (run.load().hasAnswered(look.untilSecond() - 2) && run.p99Millis(look) < Figures.PROMISE_MILLIS) {
                return true;
            }
        }
        return false;
    }
}
