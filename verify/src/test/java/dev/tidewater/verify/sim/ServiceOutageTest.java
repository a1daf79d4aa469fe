package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ServiceOutageTest {
    /**
     * A call must fail ahead of its turn, behind one that then blocks the range. The ledger's seeds do that only by luck, so
     * {@link SimulationTest} leaves this path to the script here.
     */
    static final CoverageMark RARE_PATH = CoverageMark.FAILED_CALL_RETRIED_EARLY;

    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final int EVENTS = 1_000;

    private final Scenario scenario = Scenario.ofFleet(2);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(world, scenario, ServiceOutageTest::job);
    private int results;

    @Test
    void theCallsThatFailedTogetherAreTriedAgainTogether() {
        Trace.silence();
        cluster.kafka()
                .observe((partition, _, _) -> results += partition.topic().equals(OUT.topic()) ? 1 : 0);
        cluster.start();
        new Operator(world, scenario, cluster, Optional::empty).client().command(new Command.Rescale(1), _ -> {});
        world.timeline().runFor(10 * Timeline.SECONDS);
        Runnable mend = cluster.breakJob();
        for (int i = 0; i < EVENTS; i++) {
            byte[] key = Codecs.STRING.encode("k" + i);
            cluster.kafka()
                    .partitions("in")
                    .get(scenario.partitionOf("k" + i))
                    .produce(
                            List.of(new Entry(key, key, List.of())),
                            world.timeline().wallMillis(),
                            0);
        }
        world.timeline().runFor(10 * Timeline.SECONDS);
        assertThat(results).isZero();

        mend.run();
        world.timeline().runFor(3 * scenario.settings().failureTimeout().toNanos());

        assertThat(results).isEqualTo(EVENTS);
        assertThat(world.coverage().count(RARE_PATH)).as(RARE_PATH.name()).isPositive();
    }

    /** It rides out the simulator's own failures, and throws in the outage. */
    private static Job job(BooleanSupplier isDown) {
        Service<String, Boolean> service =
                Service.<String, Boolean>of("up", _ -> !isDown.getAsBoolean()).withTimeout(Duration.ofMillis(50));
        return Job.reading("in", Codecs.STRING, Codecs.STRING).writing(OUT).process((key, value, context) -> {
            while (true) {
                try {
                    if (!context.call(service, key)) {
                        throw new IllegalStateException("the service is down");
                    }
                    context.emit(OUT, key, value);
                    return;
                } catch (ServiceException _) {
                    // It asks again.
                }
            }
        });
    }
}
