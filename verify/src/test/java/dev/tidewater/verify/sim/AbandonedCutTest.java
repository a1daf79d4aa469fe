package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader has paused a stage for a savepoint, with the long timeout of a slow moment, and never resumes it. */
class AbandonedCutTest {
    private static final Output<String, String> ONWARD = Output.internal("onward", Codecs.STRING, Codecs.STRING);
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);

    private final Scenario scenario = Scenario.ofFleet(2);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(world, scenario, _ -> job());
    private Operator operator;
    private Machine leader;
    private int results;

    @BeforeEach
    void abandonACut() {
        Trace.silence();
        List<Map.Entry<Machine, Message.Call>> pauses = new ArrayList<>();
        cluster.overhearControllers((controller, message) -> {
            if (message instanceof Message.Call call && call.request() instanceof Request.Cut cut && cut.pause()) {
                pauses.add(Map.entry(controller, call));
            }
        });
        cluster.kafka()
                .observe((partition, _, _) -> results += partition.topic().equals(OUT.topic()) ? 1 : 0);
        cluster.start();
        operator = new Operator(world, scenario, cluster, Optional::empty);
        operator.client().command(new Command.Rescale(1), _ -> {});
        runSeconds(5);
        operator.client().save("", _ -> {});
        runSeconds(5);

        leader = pauses.getFirst().getKey();
        Message.Call real = pauses.getFirst().getValue();
        Request.Cut cut = new Request.Cut(
                1,
                ((Request.Cut) real.request()).ranges(),
                true,
                Duration.ofMinutes(10).toMillis());
        Network network = cluster.bind(new SimLoop(world, "gone"));
        byte[] call =
                Message.FORMAT.encode(new Message.Call(1, network.address(), real.instance(), cut, real.sender()));
        for (Machine worker : cluster.workers()) {
            // The dice decide on which of these two ports it listens.
            for (int port : List.of(0, worker.lives())) {
                network.send(worker.address(port), Network.Lane.URGENT, call);
            }
        }
        runSeconds(1);
        cluster.kafka()
                .partitions("in")
                .get(scenario.partitionOf("k"))
                .produce(
                        List.of(new Entry(Codecs.STRING.encode("k"), new byte[0], List.of())),
                        world.timeline().wallMillis(),
                        0);
        runSeconds(5);
        assertThat(results).as("while it is paused").isZero();
    }

    @Test
    void thePauseEndsWhenAnotherControllerLeads() {
        leader.retire();
        leader.kill();
        runSeconds(20);

        assertThat(results).isEqualTo(1);
    }

    @Test
    void thePauseEndsWithTheNextAttempt() {
        operator.client().save("", _ -> {});
        runSeconds(20);

        assertThat(results).isEqualTo(1);
    }

    private static Job job() {
        return Job.reading("in", Codecs.STRING, Codecs.STRING)
                .writing(ONWARD)
                .process((key, value, context) -> context.emit(ONWARD, key, value))
                .then(Job.reading(ONWARD).writing(OUT).process((key, value, context) -> context.emit(OUT, key, value)));
    }

    private void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
