package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The job wants one more worker than it has. Every worker falls silent, but for the report that it is stuck in one record.
 * The test sends those in their names. */
class StuckWorkersTest {
    private final List<String> processed = new ArrayList<>();
    private final Scenario scenario = Scenario.ofFleet(1);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(
            world,
            scenario,
            _ -> Job.reading("in", Codecs.STRING, Codecs.STRING).process((_, value, _) -> processed.add(value)));
    private final Operator operator = new Operator(world, scenario, cluster, Optional::empty);
    private final CallSite site =
            CallSite.ofRecord(cluster.job().stages().getFirst().name(), new Partition("in", 0), 0);
    private final List<String> stuck = new ArrayList<>();

    @BeforeEach
    void getEveryWorkerStuck() {
        Trace.silence();
        cluster.start();
        operator.watch();
        runSeconds(5);
        operator.client().command(new Command.Rescale(cluster.workers().size() + 1), _ -> {});
        runSeconds(10);
        assertThat(status().problems()).singleElement().asString().endsWith("start more");
        status().workers().forEach(worker -> stuck.add(worker.info().id()));
        cluster.workers().forEach(Machine::losePower);
        Stream.of("hang", "sound").forEach(this::send);
        report(cluster.bind(new SimLoop(world, "stuck")));
        runSeconds(20);
    }

    @Test
    void moreWorkersAreAdvisedOnlyOnceNoneIsStuck() {
        assertThat(status().problems())
                .map(Problem::text)
                .anyMatch(problem ->
                        problem.contains("is stuck in the job's code") && problem.endsWith(site.skipCommand()))
                .noneMatch(problem -> problem.contains("start more"));

        stuck.clear();
        runSeconds(5);
        assertThat(status().problems()).map(Problem::text).anyMatch(problem -> problem.contains("start more"));
    }

    @Test
    void theRecordCanBeSkippedMeanwhileAndTheSkipOutlastsEveryNode() {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        operator.client().remedy(new Remedy.SkipRecord(site, false, false), true, answers::add);
        runSeconds(5);

        assertThat(((Result.Ok<RemedyAnswer>) answers.getFirst()).value().kind())
                .isEqualTo(RemedyAnswer.Kind.APPLIED);
        assertThat(status().problems())
                .map(Problem::text)
                .anyMatch(problem -> problem.contains("has been skipped, so restart " + stuck.getFirst()))
                .noneMatch(problem -> problem.contains("skip-record") || problem.contains("start more"));

        stuck.clear();
        for (Machine machine : cluster.machines()) {
            machine.losePower();
            cluster.boot(machine);
        }
        runSeconds(30);
        assertThat(processed).containsExactly("sound");
        assertThat(status().problems()).singleElement().asString().endsWith("start more");
    }

    private void report(Network network) {
        for (String id : stuck) {
            Message report = new Message.Stuck(
                    Cluster.TOPICS.job(), id, Optional.of(site), "a frame", Optional.empty(), Optional.empty());
            cluster.controllers()
                    .forEach(controller ->
                            network.send(controller.address(0), Network.Lane.URGENT, Message.FORMAT.encode(report)));
        }
        world.timeline().after(Timeline.SECONDS, () -> report(network));
    }

    private void send(String value) {
        Entry record = new Entry(Codecs.STRING.encode("key"), Codecs.STRING.encode(value), List.of());
        cluster.kafka()
                .partitions("in")
                .getFirst()
                .produce(List.of(record), world.timeline().wallMillis(), 0);
    }

    private JobStatus status() {
        return operator.status().orElseThrow();
    }

    private void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
