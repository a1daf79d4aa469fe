package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.ports.SimKafka;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A time to live and an idle timeout, beside faults that outlast them. */
class TimeThatPassesInAFaultTest {
    private static final MapSpec<String, Boolean> SEEN = new MapSpec<>("seen", TEXT, Codecs.BOOLEAN);

    @Test
    void aRepeatWithinTheTimeToLiveIsDropped() {
        assertThat(ordersAfterARepeat((_, repeat) -> repeat.run())).containsExactly("order");
    }

    /** Any cure of PB2b must keep this. The second order outlives the clean-up that the first one brings. */
    @Test
    void anOrderThatComesAgainAfterItsTimeToLivePassesThoughItsSendersClockIsSlow() {
        List<String> orders = ordersAfterARepeat((job, _) -> {
            job.write(INPUT, "key", "second");
            job.passMillis(15_500);
            job.write(job.partitionOf(INPUT, "key"), "key", "second", job.nowMillis() - 60_000);
            job.pass(5);
        });

        assertThat(orders).containsExactly("order", "second", "second");
    }

    /** And this. No node sees when the order arrives. */
    @Test
    void soDoesOneThatComesDuringAFullStop() {
        List<String> orders = ordersAfterARepeat((job, _) -> job.whileAway(job.cluster.machines(), () -> {
            job.pass(20);
            job.write(job.partitionOf(INPUT, "key"), "key", "order", job.nowMillis() - 60_000);
        }));

        assertThat(orders).containsExactly("order", "order");
    }

    @Test
    void alsoIfTheWorkerIsThenAwayForLonger() {
        List<String> orders = ordersAfterARepeat(StagedResults::whileTheWorkersAreAway);

        KnownBug.expectFailure(
                "PB2b", "[\"order\", \"order\"]", () -> assertThat(orders).containsExactly("order"));
    }

    @Test
    void anIdleWindowClosesAfterAStallOfKafka() {
        assertThat(afterStalls(1).results()).hasSize(1);
    }

    /** The wait is right, since a sender may have been kept out by each stall. */
    @Test
    void ifStallsRecurItStaysOpenAndTheStatusSaysWhy() {
        StagedResults job = afterStalls(5);

        assertThat(job.results()).isEmpty();
        assertThat(job.problems().toString()).contains("event time waits until Kafka has been well");
    }

    private static List<String> ordersAfterARepeat(BiConsumer<StagedResults, Runnable> during) {
        StagedResults job = new StagedResults(Job.reading(INPUT, TEXT, TEXT)
                .writing(RESULTS)
                .expiring(SEEN, Ttl.inProcessingTime(Duration.ofSeconds(15)))
                .process((customer, order, context) -> {
                    if (context.state(SEEN).get(order) == null) {
                        context.state(SEEN).put(order, true);
                        context.emit(RESULTS, customer, order);
                    }
                })) {};
        job.startOneWorker();
        job.write(INPUT, "key", "order");
        job.pass(2);
        during.accept(job, () -> {
            job.write(INPUT, "key", "order");
            job.pass(20);
        });
        assertThat(job.problems()).isEmpty();
        return job.results();
    }

    /** Five periods of 30 s pass, of which the first few begin with a stall of 4 s. */
    private static StagedResults afterStalls(int stalls) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, TEXT, TEXT)
                        .eventTime(EventTime.<String>ofRecords(Duration.ofSeconds(1))
                                .idleAfter(Duration.ofSeconds(5))
                                .lateTo("late")))
                .byKey()
                .window(Windows.tumbling(Duration.ofSeconds(10)))
                .aggregate("window", Aggregate.count())
                .map(window -> "" + window.value())
                .to(RESULTS);
        StagedResults job = new StagedResults(pipeline.job()) {};
        job.startOneWorker();
        job.write(INPUT, "key", "reading");
        for (int period = 0; period < 5; period++) {
            if (period < stalls) {
                job.world
                        .timeline()
                        .after(
                                4 * SECONDS,
                                job.cluster
                                        .kafka()
                                        .broker(SimKafka.brokerOf(new Partition(INPUT, 0)))
                                        .pause());
            }
            job.pass(30);
        }
        return job;
    }
}
