package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedChange.BILLS;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the graph puts a broadcast lookup into a new stage. The job has always read that table, so its backlog is no backfill. */
class MovedLookupTest {
    private static final String TRIPS = "trips";
    private static final BroadcastTable<String, String> RATES =
            new BroadcastTable<>("rates", Codecs.STRING, Codecs.STRING);

    private final List<String> fares = new ArrayList<>();
    private StagedChange job;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBacklogOfTheChangeHasTheRowsOfItsOwnTime(boolean wasBehindAKeyBy) {
        int keyBys = wasBehindAKeyBy ? 1 : 0;

        changeWithABacklog(pricingBehind(keyBys, keyBys), pricingBehind(2, 2));

        assertThat(job.bills).containsExactlyInAnyOrderElementsOf(fares);
    }

    @Test
    void alsoIfTheLookupMovesToAStageThatGoesOn() {
        changeWithABacklog(pricingBehind(1, 1), pricingBehind(0, 2));

        assertThat(job.bills).hasSameSizeAs(fares);
        KnownBug.expectFailure(
                "TG2c", "trip3 12", () -> assertThat(job.bills).containsExactlyInAnyOrderElementsOf(fares));
    }

    /** Kafka may long have removed the rows of its time. */
    @Test
    void aNewInputsHistoryIsABackfillBehindAKeyByToo() {
        Pipeline pipeline = new Pipeline();
        priced(pipeline.from(Job.reading(TRIPS, Codecs.STRING, Codecs.STRING))).to(BILLS);
        priced(through(pipeline.from(Job.reading("rides", Codecs.STRING, Codecs.STRING)), 0, 1))
                .to(BILLS);
        Job next = pipeline.job();
        start(pricingBehind(0, 0), next);
        job.send("rides", "key", "ride");
        sendTrips(30);

        job.offer(next, List.of(), InputStarts.NONE, List.of("new1", "new2"));
        job.await("the ride's fare", () -> job.bills.size() > fares.size());

        assertThat(job.bills).contains("ride 32");
    }

    private void start(Job first, Job widest) {
        job = new StagedChange(first, widest);
        job.cluster.pinFeatureLevel(4);
        job.start(2);
        job.world.timeline().runFor(10 * SECONDS);
        sendTrips(3);
    }

    private static Flow<String, String> priced(Flow<String, String> trips) {
        return trips.join(RATES, _ -> "rate", (trip, rate) -> trip + " " + rate.orElse("none"));
    }

    private void changeWithABacklog(Job first, Job next) {
        start(first, first);
        job.offer(next, List.of(), InputStarts.NONE, List.of("new1", "new2"));
        job.await("the change", job::hasChanged);

        job.cluster.workers().forEach(Machine::kill);
        sendTrips(10);
        job.cluster.workers().forEach(job.cluster::boot);
        job.await("the fares", () -> job.bills.size() >= fares.size());
    }

    private void sendTrips(int count) {
        for (int i = 0; i < count; i++) {
            String rate = "" + fares.size();
            job.send(RATES.topic(), "rate", rate);
            job.world.timeline().runFor(100 * MILLIS);
            job.send(TRIPS, "key" + rate, "trip" + rate);
            fares.add("trip" + rate + " " + rate);
            job.world.timeline().runFor(900 * MILLIS);
        }
    }

    /** The lookup follows so many of the job's {@code keyBy}s. */
    private static Job pricingBehind(int before, int keyBys) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> trips = pipeline.from(Job.reading(TRIPS, Codecs.STRING, Codecs.STRING));
        through(priced(through(trips, 0, before)), before, keyBys).to(BILLS);
        return pipeline.job();
    }

    private static Flow<String, String> through(Flow<String, String> trips, int fromKeyBy, int untilKeyBy) {
        Flow<String, String> sent = trips;
        for (int i = fromKeyBy; i < untilKeyBy; i++) {
            sent = sent.keyBy(trip -> trip, Codecs.STRING, Codecs.STRING).reduce("last" + i, (_, trip) -> trip);
        }
        return sent;
    }
}
