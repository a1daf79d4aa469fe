package dev.tidewater.verify.sim;

import dev.tidewater.api.Job;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;

/** A ledger job whose workers a test replaces by hand with other versions of it. */
abstract class StagedUpgrade extends StagedJob {
    StagedUpgrade(Scenario scenario) {
        super(scenario);
    }

    /** The ledger with one more state, and something to do before each event. */
    Job ledgerWith(StateSpec added, Consumer<KeyState> before) {
        return amend(cluster.job().stages().getFirst(), added, before);
    }

    /** Sets the code of the workers that start from now on. */
    void deploy(String build, Job job) {
        cluster.deploy(() -> new Cluster.Build(job, build, Assertions::fail), (_, why) -> Assertions.fail(why));
    }

    /** Leaves one worker with the code that is deployed at work, and no spare. A second lets that move begin, and then goes. */
    Machine upgradeOneWorker() {
        Machine first = replaceSparesByOne();
        Machine witness = cluster.addWorker("witness");
        await("a second new worker", () -> having(JobStatus.Role.SPARE).contains("witness"));
        world.timeline().runFor(10 * Timeline.SECONDS);
        carryOut(new Command.Drain(having(JobStatus.Role.ACTIVE).getFirst()));
        Assertions.assertTrue(having(JobStatus.Role.ACTIVE).contains("first"));
        witness.retire();
        await("the second to go", () -> !having(JobStatus.Role.SPARE).contains("witness"));
        return first;
    }

    /** Stops the spares, and starts one with the code that is deployed. */
    Machine replaceSparesByOne() {
        List<String> spares = having(JobStatus.Role.SPARE);
        cluster.workers().stream()
                .filter(worker -> spares.contains(worker.workerId()))
                .forEach(Machine::retire);
        await("the spares to go", () -> having(JobStatus.Role.SPARE).isEmpty());
        Machine first = cluster.addWorker("first");
        await("the new worker", () -> having(JobStatus.Role.SPARE).contains("first"));
        return first;
    }

    void carryOut(Command command) {
        long before = status().plan().number();
        operator.client().command(command, _ -> {});
        await(
                "the end of " + command,
                () -> status().plan().number() > before && status().plan().finished());
    }

    List<String> having(JobStatus.Role role) {
        return status().workers().stream()
                .filter(worker -> worker.role() == role)
                .map(worker -> worker.info().id())
                .toList();
    }

    JobStatus status() {
        return operator.status().orElseThrow();
    }

    private static <K, V> Job amend(Stage<K, V> stage, StateSpec added, Consumer<KeyState> before) {
        return Job.reading(stage.input(), stage.keyCodec(), stage.valueCodec())
                .partitionedBy(stage.partitioner())
                .keeping(
                        Stream.concat(stage.states().stream(), Stream.of(added)).toArray(StateSpec[]::new))
                .writing(stage.outputs().toArray(Output<?, ?>[]::new))
                .deadLetters(Ledger.DEAD_LETTERS)
                .onFailure(stage.onFailure())
                .answering(Objects.requireNonNull(stage.view()))
                .process((key, value, context) -> {
                    before.accept(context);
                    stage.function().process(key, value, context);
                });
    }
}
