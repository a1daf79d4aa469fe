package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.check.TallyChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.TallySenders;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;

/** A job of two stages, with declared state, to which nothing happens but what a test does. */
abstract class StagedTallies {
    final Scenario scenario = Scenario.ofFleet(8);
    final World world = World.create(new Dice(1).fork());
    final Tallies.Shape shape = new Tallies.Shape(0, true);
    final Cluster cluster = new Cluster(world, scenario, _ -> Tallies.job(shape, scenario.partitioner()));
    final TallyChecker checker = new TallyChecker(shape, world.coverage());
    final TallySenders senders = new TallySenders(world, scenario, cluster.kafka(), checker);
    final Operator operator = new Operator(world, scenario, cluster, Optional::empty);

    @BeforeEach
    void runUntilIdle() {
        Trace.silence();
        cluster.kafka().observe(checker);
        cluster.start();
        operator.watch();
        await(() -> operator.status()
                .filter(job -> job.workers().size() == cluster.workers().size())
                .isPresent());
        operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        serveEveryKey();
        world.timeline().runFor(5 * Timeline.SECONDS);
    }

    void serveEveryKey() {
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        await(() -> checker.missingEvent().isEmpty());
    }

    void await(BooleanSupplier reached) {
        for (int second = 0; second < 120 && !reached.getAsBoolean(); second++) {
            world.timeline().runFor(Timeline.SECONDS);
        }
        assertThat(reached.getAsBoolean()).as("%s", operator.status()).isTrue();
    }
}
