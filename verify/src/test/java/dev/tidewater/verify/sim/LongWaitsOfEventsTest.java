package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Job;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.ports.SimLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Events must not wait long for other keys' timers, nor for many requests to a slow store in turn. */
class LongWaitsOfEventsTest {
    private static final long STORE_MILLIS = 2_000;

    @Test
    void anEventPassesAFewTimersOfOtherKeys() {
        assertThat(secondsBehindTimers(100)).isLessThan(2);
    }

    @Test
    void alsoTenSecondsOfThem() {
        long seconds = secondsBehindTimers(10_000);

        KnownBug.expectFailure(
                "ST3b",
                "the event's wait",
                () -> assertThat(seconds).as("the event's wait").isLessThan(2));
    }

    @Test
    void aFailoverIsQuickForKeysThatWereInUse() {
        assertThat(millisOfAFailoverWithASlowStore(true)).isLessThan(3 * STORE_MILLIS);
    }

    @Test
    void alsoForOthers() {
        long millis = millisOfAFailoverWithASlowStore(false);

        KnownBug.expectFailure(
                "ST4",
                "the longest wait",
                () -> assertThat(millis).as("the longest wait").isLessThan(3 * STORE_MILLIS));
    }

    /** The timers are due together, and take a millisecond each. */
    private static long secondsBehindTimers(int timers) {
        List<SimLoop> worker = new ArrayList<>();
        StagedResults job = new StagedResults(Job.reading(INPUT, TEXT, TEXT)
                .writing(RESULTS)
                .onTimer((_, _, _) -> worker.forEach(loop -> loop.spend(MILLIS)))
                .process((key, due, context) -> {
                    if (due.isEmpty()) {
                        context.emit(RESULTS, key, "answer");
                    } else {
                        context.timers().set(Timer.inProcessingTime(Long.parseLong(due)));
                    }
                })) {};
        job.startOneWorker();
        worker.add(job.cluster.workers().getFirst().loop());
        String due = "" + (job.nowMillis() + 10_000);
        StagedResults.keys(timers).forEach(key -> job.write(INPUT, key, due));
        job.pass(11);
        job.write(INPUT, "other", "");
        long seconds = 0;
        for (job.pass(1); job.results().isEmpty() && seconds < 60; job.pass(1)) {
            seconds++;
        }
        return seconds;
    }

    /** Each key has a large map, of which an event needs one entry. */
    private static long millisOfAFailoverWithASlowStore(boolean wereInUse) {
        StagedMaps job = new StagedMaps(
                Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 1 << 20)) {};
        job.startWithColdMaps(100, 1_000);
        for (int round = 0; round < 3; round++) {
            IntStream.range(0, 100).forEach(key -> job.send(key, wereInUse ? 500 : 0, 1));
            job.runMillis(60_000);
        }
        job.cluster.store().slowDown(STORE_MILLIS * MILLIS);
        job.owner().kill();
        IntStream.range(0, 100).forEach(key -> job.send(key, 500, 1));
        return job.millisUntilAnswered();
    }
}
