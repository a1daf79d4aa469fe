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
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rolling upgrade adds or removes the broadcast table of a stage behind a {@code keyBy}, and has yet to reach some nodes. */
class HalfUpgradedLookupTest {
    private static final String TRIPS = "trips";
    private static final BroadcastTable<String, String> RATES =
            new BroadcastTable<>("rates", Codecs.STRING, Codecs.STRING);

    private StagedChange job;

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aWorkerThatStillHasTheTableDoesNotWaitForOneThatHasNot(int level) {
        start(level, true);
        upgrade(job.cluster.workers().subList(0, 1), false);
        job.operator.client().command(new Command.Rescale(job.cluster.workers().size()), _ -> {});
        job.world.timeline().runFor(30 * SECONDS);

        for (int i = 0; i < 40; i++) {
            job.send(RATES.topic(), "rate", "" + i);
            job.world.timeline().runFor(100 * MILLIS);
            job.send(TRIPS, "key" + i, "trip" + i);
        }
        job.world.timeline().runFor(3 * SECONDS);

        assertThat(job.bills).hasSize(40);
    }

    @Test
    void aFirstTableThatAllNodesHaveGivesABacklogTheRowsOfItsArrival() {
        start(4, false);
        upgrade(job.cluster.machines(), true);

        assertThat(billOfATripInABacklog()).isEqualTo("trip 2");
    }

    @Test
    void soDoesOneThatOnlyTheWorkersHave() {
        start(4, false);
        upgrade(job.cluster.workers(), true);

        String bill = billOfATripInABacklog();

        assertThat(bill).isEqualTo("trip 2");
    }

    /** It is sent between the rates 2 and 3, by a clock that is behind. */
    private String billOfATripInABacklog() {
        job.send(RATES.topic(), "rate", "1");
        job.world.timeline().runFor(10 * SECONDS);
        job.cluster.workers().forEach(Machine::kill);
        job.world.timeline().runFor(10 * SECONDS);
        job.send(RATES.topic(), "rate", "2");
        job.world.timeline().runFor(2 * SECONDS);
        Entry trip = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode("trip"), List.of());
        job.cluster
                .kafka()
                .partitions(TRIPS)
                .get(job.scenario.partitionOf("key"))
                .produce(List.of(trip), job.world.timeline().wallMillis() - 5_000, 0);
        job.world.timeline().runFor(2 * SECONDS);
        job.send(RATES.topic(), "rate", "3");
        job.cluster.workers().forEach(job.cluster::boot);
        job.await("the bill", () -> !job.bills.isEmpty());
        return job.bills.getFirst();
    }

    private void start(int level, boolean hasTable) {
        job = new StagedChange(fares(hasTable), fares(true));
        job.cluster.pinFeatureLevel(level);
        job.start(job.scenario.workers());
        job.world.timeline().runFor(10 * SECONDS);
    }

    private void upgrade(List<Machine> machines, boolean hasTable) {
        Cluster.Build next = new Cluster.Build(fares(hasTable), "next", Assertions::fail);
        job.cluster.deployEach(_ -> next, (_, why) -> Assertions.fail(why));
        for (Machine machine : machines) {
            machine.kill();
            job.cluster.boot(machine);
            job.world.timeline().runFor(30 * SECONDS);
        }
    }

    private static Job fares(boolean hasTable) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> trips = pipeline.from(Job.reading(TRIPS, Codecs.STRING, Codecs.STRING))
                .keyBy(trip -> trip, Codecs.STRING, Codecs.STRING)
                .process("priced", (_, trip, _, out) -> out.accept(trip));
        Flow<String, String> fares = hasTable
                ? trips.join(RATES, _ -> "rate", (trip, row) -> trip + " " + row.orElse("none"))
                : trips.map(trip -> trip + " free");
        fares.to(BILLS);
        return pipeline.job();
    }
}
