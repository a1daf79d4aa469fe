package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A topic between stages that is created again with another number of partitions. */
class RecreatedInternalTopicTest {
    private final Scenario scenario = Scenario.ofFleet(8);
    private final World world = World.create(new Dice(1).fork());
    private final Tallies.Shape shape = new Tallies.Shape(0, true);
    private final Cluster cluster = new Cluster(world, scenario, _ -> Tallies.job(shape, scenario.partitioner()));
    private final TallyChecker checker = new TallyChecker(shape, world.coverage());
    private final TallySenders senders = new TallySenders(world, scenario, cluster.kafka(), checker);
    private final Operator operator = new Operator(world, scenario, cluster, Optional::empty);
    private final String topic = Cluster.TOPICS.inputOf(cluster.job().stages().getLast());

    @Test
    void theAdviceLeadsToAJobThatGoesOn() {
        Trace.silence();
        cluster.kafka().observe(checker);
        cluster.kafka().grow(topic, 4);
        int count = cluster.kafka().partitions(topic).size();
        cluster.start();
        operator.watch();
        await(() -> operator.status()
                .filter(job -> job.workers().size() == cluster.workers().size())
                .isPresent());
        operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        serveEveryKey();
        world.timeline().runFor(5 * Timeline.SECONDS);

        cluster.kafka().recreate(topic, 1);
        await(() -> operator.status().toString().contains("make sure that it has " + count + " partitions"));
        assertThat(reset().toString()).contains("REFUSED", "Add partitions").doesNotContain("savepoint");

        cluster.kafka().grow(topic, count + 2);
        assertThat(reset().toString()).contains("APPLIED");
        serveEveryKey();
    }

    private Result<RemedyAnswer> reset() {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        String stage = cluster.job().stages().getLast().name();
        operator.client().remedy(new Remedy.ResetInput(stage, false, List.of()), true, answers::add);
        await(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    private void serveEveryKey() {
        senders.touchEveryKey();
        world.timeline().runFor(Timeline.SECONDS);
        await(() -> checker.missingEvent().isEmpty());
    }

    private void await(BooleanSupplier reached) {
        for (int second = 0; second < 120 && !reached.getAsBoolean(); second++) {
            world.timeline().runFor(Timeline.SECONDS);
        }
        assertThat(reached.getAsBoolean()).as("%s", operator.status()).isTrue();
    }
}
