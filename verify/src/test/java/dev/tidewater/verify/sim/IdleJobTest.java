package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Timer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Records pass through two stages to a third, where each sets a timer so many seconds ahead. The input goes idle. */
class IdleJobTest extends StagedCounts {
    private static final Output<String, String> SECOND = Output.internal("second", Codecs.STRING, Codecs.STRING);
    private static final Output<String, String> THIRD = Output.internal("third", Codecs.STRING, Codecs.STRING);

    IdleJobTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ofSeconds(1))
                        .idleAfter(Duration.ofSeconds(1))
                        .lateTo("late"))
                .writing(SECOND)
                .process((key, value, context) -> context.emit(SECOND, key, value))
                .then(Job.reading(SECOND)
                        .writing(THIRD)
                        .process((key, value, context) -> context.emit(THIRD, key, value)))
                .then(Job.reading(THIRD)
                        .writing(COUNTS)
                        .onTimer((key, _, context) -> context.emit(COUNTS, key, 1L))
                        .process((_, seconds, context) -> context.timers()
                                .set(Timer.inEventTime(context.timestampMillis() + 1000 * Long.parseLong(seconds))))));
    }

    @Test
    void marksAreRareUntilATimerWaitsForThem() {
        startOneWorker();
        send("key", "100");
        pass(30);
        long marksBefore = marksToThird();

        pass(65);
        assertThat(marksToThird() - marksBefore).isBetween(1L, 3L);
        assertThat(counts()).isEmpty();

        pass(15);
        assertThat(counts()).isEqualTo(List.of(1L));
    }

    @Test
    void aTimerFiresInTimeThoughTheWorkerAndTheControllersWereLostWhileIdle() {
        startOneWorker();
        send("key", "100");
        pass(30);
        restart(cluster.workers());
        pass(60);
        cluster.controllers().forEach(Machine::kill);

        pass(20);

        assertThat(counts()).isEqualTo(List.of(1L));
    }

    private long marksToThird() {
        return only(Cluster.TOPICS.inputOf(cluster.job().stages().getLast())).writtenEnd();
    }
}
