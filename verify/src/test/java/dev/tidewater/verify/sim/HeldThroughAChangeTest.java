package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedChange.BILLS;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two partitions meet under one key before a broadcast lookup, so records wait there for their turns. A change of the graph moves the audit of
 * each record from one of the two stages to the other. A record that passed the old sender and the new receiver would have no audit, or two.
 */
class HeldThroughAChangeTest {
    private static final String TRIPS = "trips";
    private static final BroadcastTable<String, String> RATES =
            new BroadcastTable<>("rates", Codecs.STRING, Codecs.STRING);

    /** The first code throws on it. */
    private static final String POISON = "poison";

    private final List<String> audits = new ArrayList<>();
    private final List<String> fares = new ArrayList<>();
    private StagedChange job;
    private int rate;

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "4, true", "4, false"})
    void behindABlockedSenderEachRecordGoesWhollyThroughOneGraph(int level, boolean auditsFirst) {
        start(level, graph(auditsFirst, false));
        send(0, POISON);
        holdFiveTrips();

        change(graph(!auditsFirst, true));

        assertThat(billsOf("audit")).containsExactlyInAnyOrderElementsOf(audits);
        assertThat(billsOf("fare")).hasSameSizeAs(fares);
    }

    @Test
    void theBlockedSendersBacklogHasTheRowsOfItsOwnTime() {
        start(4, graph(true, false));
        send(0, POISON);
        holdFiveTrips();

        change(graph(true, true));

        KnownBug.expectFailure(
                "HL1", "fare poison 6", () -> assertThat(billsOf("fare")).containsExactlyInAnyOrderElementsOf(fares));
    }

    /** They are in partition 1, and wait for partition 0. */
    private void holdFiveTrips() {
        for (int i = 0; i < 5; i++) {
            raiseRate();
            send(1, "trip" + i);
        }
        job.world.timeline().runFor(5 * SECONDS);
        assertThat(billsOf("fare")).as("the fares while the records are held").hasSize(2);
    }

    private void start(int level, Job first) {
        job = new StagedChange(first, first);
        job.cluster.pinFeatureLevel(level);
        job.start(2);
        raiseRate();
        job.world.timeline().runFor(10 * SECONDS);
        send(0, "first");
        send(1, "second");
        job.await("the first fares", () -> billsOf("fare").size() == 2);
    }

    private void change(Job next) {
        job.offer(next, List.of(), InputStarts.NONE, List.of("new1", "new2"));
        job.await("the change", job::hasChanged);
        job.world.timeline().runFor(30 * SECONDS);
    }

    /** No record is sent so near to it that either rate would be right. */
    private void raiseRate() {
        job.world.timeline().runFor(500 * MILLIS);
        job.send(RATES.topic(), "rate", "" + ++rate);
        job.world.timeline().runFor(10 * MILLIS);
    }

    private void send(int partition, String trip) {
        audits.add("audit " + trip);
        fares.add("fare " + trip + " " + rate);
        Entry record = new Entry(Codecs.STRING.encode(trip), Codecs.STRING.encode(trip), List.of());
        job.cluster
                .kafka()
                .partitions(TRIPS)
                .get(partition)
                .produce(List.of(record), job.world.timeline().wallMillis(), 0);
    }

    private List<String> billsOf(String kind) {
        return job.bills.stream().filter(bill -> bill.startsWith(kind)).toList();
    }

    private static Job graph(boolean auditsFirst, boolean isNew) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> trips = pipeline.from(
                        Job.reading(TRIPS, Codecs.STRING, Codecs.STRING).partitionedBy(Partitioner.NONE))
                .map(trip -> {
                    if (trip.equals(POISON) && !isNew) {
                        throw new IllegalStateException("a bug");
                    }
                    return trip;
                });
        Flow<String, String> arrived = trips.keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                .process("priced", (_, trip, _, out) -> out.accept(trip));
        arrived.join(RATES, _ -> "rate", (trip, row) -> "fare " + trip + " " + row.orElse("none"))
                .to(BILLS);
        (auditsFirst ? trips : arrived).map(trip -> "audit " + trip).to(BILLS);
        if (isNew) {
            trips.keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                    .aggregate("extra", Aggregate.count())
                    .map(count -> "count " + count)
                    .to(BILLS);
        }
        return pipeline.job();
    }
}
