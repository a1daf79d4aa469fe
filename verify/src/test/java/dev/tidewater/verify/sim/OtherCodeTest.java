package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A controller or a worker whose code does not fit the job, although it could read the state. */
class OtherCodeTest {
    private static final Output<String, String> BETWEEN = Output.internal("between", Codecs.STRING, Codecs.STRING);
    private static final Output<String, String> FURTHER = Output.internal("further", Codecs.STRING, Codecs.STRING);

    private final Scenario scenario = Scenario.ofFleet(2);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(world, scenario, _ -> job("in", stage -> stage));
    private final Operator operator = new Operator(world, scenario, cluster, Optional::empty);

    private record Versioned(String format, Set<String> olderFormats) implements Codec<String> {
        @Override
        public byte[] encode(String value) {
            return Codecs.STRING.encode(value);
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            return Codecs.STRING.decode(bytes, offset, length);
        }
    }

    static Stream<Arguments> otherCode() {
        Job fewer = first("in").process((_, _, _) -> {});
        Job more = first("in")
                .writing(BETWEEN)
                .process((_, _, _) -> {})
                .then(Job.reading(BETWEEN).writing(FURTHER).process((_, _, _) -> {}))
                .then(Job.reading(FURTHER).process((_, _, _) -> {}));
        return Stream.of(
                Arguments.of("its stages are [first]", fewer),
                Arguments.of("its stages are [first, between, further]", more),
                Arguments.of("reads other", job("other", stage -> stage)),
                Arguments.of("onTimer", job("in", stage -> stage.onTimer((_, _, _) -> {}))),
                Arguments.of("CRC32", job("in", stage -> stage.partitionedBy(Partitioner.CRC32))));
    }

    static Stream<Arguments> otherLayouts() {
        return otherCode().limit(4);
    }

    @BeforeEach
    void watch() {
        Trace.silence();
        operator.watch();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("otherCode")
    void aControllerWithOtherCodeSaysWhyItDoesNotLeadAndTheRightCodeThenDoes(String reason, Job other) {
        runTheJob();

        restartControllers(other);
        assertThat(failureOfStatus()).contains("refuses", reason);

        restartControllers(cluster.job());
        assertThat(askForStatus()).isInstanceOf(Result.Ok.class);
    }

    @Test
    void aControllerWithOtherCodeLeavesTheJobToOneWithTheRightCode() {
        runTheJob();
        Machine wrong = cluster.controllers().getFirst();
        Machine right = cluster.controllers().getLast();
        cluster.controllers().forEach(Machine::kill);
        cluster.deployControllers(job("other", stage -> stage));
        cluster.boot(wrong);
        world.timeline().runFor(30 * Timeline.SECONDS);

        cluster.deployControllers(cluster.job());
        cluster.boot(right);
        world.timeline().runFor(30 * Timeline.SECONDS);

        assertThat(operator.status().orElseThrow().controller().text()).startsWith(right.host());
    }

    /** Controllers are upgraded last, and a failover in the meantime needs one. */
    @Test
    void aControllerLeadsAlthoughItLacksAStateOfTheWorkers() {
        Job newer = job("in", stage -> stage.keeping(new ValueSpec<>("added", Codecs.LONG)));
        cluster.deploy(() -> new Cluster.Build(newer, "newer", _ -> {}), (_, _) -> {});
        runTheJob();

        restartControllers(cluster.job());

        assertThat(askForStatus()).isInstanceOf(Result.Ok.class);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("otherLayouts")
    void aJobThatHasNeverRunIsNotLedByCodeThatDiffersFromItsFirstControllers(String reason, Job other) {
        cluster.controllers().forEach(cluster::boot);
        await(() -> operator.status().isPresent());

        restartControllers(other);

        assertThat(failureOfStatus()).contains("refuses", reason, "--name");
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("otherCode")
    void theFirstWorkerIsRefusedIfItsCodeDiffersFromTheControllers(String reason, Job other) {
        List<String> refusals = new ArrayList<>();
        cluster.deploy(() -> new Cluster.Build(other, "other", refusals::add), (_, _) -> {});

        cluster.start();

        await(() -> !refusals.isEmpty());
        assertThat(refusals.getFirst()).contains(reason);
    }

    @Test
    void aWorkerThatMissedAnUpgradeIsRefusedBesideASpareWhoseRecordsItCannotRead() {
        List<String> refusals = new ArrayList<>();
        deploy("reads both", new Versioned("r/1", Set.of("r/2")), Assertions::fail);
        runTheJob();
        deploy("writes the new", new Versioned("r/2", Set.of("r/1")), Assertions::fail);
        var _ = cluster.addWorker("newest");
        await(() -> operator.status().orElseThrow().workers().stream()
                .anyMatch(worker -> worker.info().id().equals("newest")));

        deploy("reads the old", new Versioned("r/1", Set.of()), refusals::add);
        var _ = cluster.addWorker("oldest");

        await(() -> !refusals.isEmpty());
        assertThat(refusals.getFirst()).contains("beside newest", "r/2");
    }

    private void deploy(String build, Codec<String> records, Consumer<String> onUnfit) {
        Output<String, String> between = Output.internal(BETWEEN.topic(), Codecs.STRING, records);
        Job job = first("in")
                .writing(between)
                .process((_, _, _) -> {})
                .then(Job.reading(between).process((_, _, _) -> {}));
        cluster.deploy(() -> new Cluster.Build(job, build, onUnfit), (_, _) -> {});
    }

    private void runTheJob() {
        cluster.start();
        await(() -> operator.status().filter(job -> !job.workers().isEmpty()).isPresent());
        operator.client().command(new Command.Rescale(1), _ -> {});
        await(() -> operator.status().filter(JobStatus::running).isPresent());
    }

    private void restartControllers(Job code) {
        cluster.controllers().forEach(Machine::kill);
        cluster.deployControllers(code);
        cluster.controllers().forEach(cluster::boot);
        world.timeline().runFor(30 * Timeline.SECONDS);
    }

    private String failureOfStatus() {
        return askForStatus() instanceof Result.Failed<JobStatus> failed ? failed.detail() : "a controller leads";
    }

    private Result<JobStatus> askForStatus() {
        List<Result<JobStatus>> answers = new ArrayList<>();
        operator.client().status(answers::add);
        await(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    private void await(BooleanSupplier reached) {
        for (int second = 0; second < 120 && !reached.getAsBoolean(); second++) {
            world.timeline().runFor(Timeline.SECONDS);
        }
        assertThat(reached.getAsBoolean()).as("%s", operator.status()).isTrue();
    }

    private static Stage.Builder<String, String> first(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING).named("first");
    }

    private static Job job(String topic, UnaryOperator<Stage.Builder<String, String>> change) {
        return change.apply(first(topic))
                .writing(BETWEEN)
                .process((_, _, _) -> {})
                .then(Job.reading(BETWEEN).process((_, _, _) -> {}));
    }
}
