package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.FeatureGate;
import dev.tidewater.engine.worker.join.JoinTimer;
import java.util.Optional;

/**
 * What is set in the commit that deletes a skipped timer.
 *
 * @param writesDeadLetter whether a dead letter is left to its call, which knows what is given up
 */
record TimerSuccessor(Optional<Timer> timer, boolean writesDeadLetter) {
    static TimerSuccessor of(Timer skipped, Stage<?, ?> stage, boolean deadLetter) {
        Optional<JoinTimer> ofJoin = JoinTimer.of(skipped);
        if (ofJoin.isPresent()) {
            return new TimerSuccessor(Optional.of(ofJoin.get().afterSkip(deadLetter)), true);
        }
        Optional<Timer> next = askedOf(stage, skipped);
        return next.flatMap(SkippedTimer::of)
                .map(step -> new TimerSuccessor(
                        Optional.of(step.withDeadLetter(deadLetter).toTimer()), true))
                .orElse(new TimerSuccessor(next, false));
    }

    /** Present if a timer whose call has failed was a skip's search for that very failure. */
    static Optional<Timer> afterSearch(Timer failed, Stage<?, ?> stage) {
        return SkippedTimer.of(failed)
                .flatMap(step -> askedOf(stage, failed).filter(step.found().toTimer()::equals));
    }

    /** Why the skip must wait, if it must. */
    Optional<String> lackOfLevel(FeatureGate features) {
        return timer.flatMap(SkippedTimer::of)
                .filter(_ -> !features.has(Feature.EXACT_SKIPS))
                .map(_ ->
                        "its skip waits, since below feature level %d it would also lose other records or later results. Run 'tidewater raise-feature-level --yes'"
                                .formatted(Feature.EXACT_SKIPS.level()));
    }

    private static Optional<Timer> askedOf(Stage<?, ?> stage, Timer timer) {
        return Optional.ofNullable(stage.onTimer()).flatMap(function -> function.successorOf(timer));
    }
}
