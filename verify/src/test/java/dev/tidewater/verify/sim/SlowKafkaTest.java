package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Slowness;
import dev.tidewater.verify.sim.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the shipped settings, a job does all that it usually does while Kafka stays slow, and loses no node for it. */
class SlowKafkaTest extends StagedJob {
    private final Slowness slowness = world.weather().slowness();
    private final OwnershipChecker ownership = new OwnershipChecker(world.coverage(), _ -> {});
    private final FenceChecker fences = new FenceChecker(world.coverage(), ownership);

    private final List<Optional<String>> saveEndings = new ArrayList<>();

    @BeforeEach
    void watchTheLogs() {
        Trace.silence();
        fences.listen(event -> {
            if (event instanceof ControlEvent.SaveEnded(Optional<String> failure, boolean _)) {
                saveEndings.add(failure);
            }
        });
        cluster.kafka().observe(fences);
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
    }

    @ParameterizedTest
    @ValueSource(longs = {2_400, 10_000})
    void aJobLivesWithAFollowerThatIsLateBy(long millis) {
        // The limit that a real output gets. Producers are still forgotten after the simulator's 45 s.
        cluster.kafka().setMostStampAgeMillis(300_000);
        slowness.delayFollowers(millis * MILLIS);
        cluster.start();
        liveThroughMovesAndFailures();
    }

    @Test
    void aJobLivesWithALateFollowerUnderALimitOnOldStampsThatIsSafeForTheSimulatorsShortDay() {
        slowness.delayFollowers(2_400 * MILLIS);
        cluster.start();
        liveThroughMovesAndFailures();
    }

    @ParameterizedTest
    @ValueSource(longs = {250, 1_000, 4_000})
    void aJobLivesWithARoundTripOf(long millis) {
        slowness.moveBrokersAway(millis * MILLIS / 2);
        cluster.start();
        liveThroughMovesAndFailures();
    }

    @Test
    void aJobLivesWithAQuotaAndSaysThatItIsThrottled() {
        cluster.start();
        slowness.throttle(cluster.machines().stream().map(Machine::host).collect(Collectors.toSet()), 6 * SECONDS);
        liveThroughMovesAndFailures();

        assertThat(operator.status().orElseThrow().problems())
                .map(Problem::text)
                .anyMatch(it -> it.contains("is throttled by Kafka"));
    }

    private void liveThroughMovesAndFailures() {
        operator.watch();
        rescale(scenario.workers());
        long generation = fences.generation();
        awaitResults();

        rescale(scenario.workers() + 2);
        awaitResults();
        operator.client().save("slow", _ -> {});
        patiently("a savepoint", () -> !saveEndings.isEmpty());
        assertThat(saveEndings).containsExactly(Optional.empty());
        ownership.requireNoFailover("Kafka was only slow");
        fences.requireGeneration(generation, "Kafka was only slow");

        cluster.workers().forEach(this::restart);
        awaitResults();
        cluster.controllers().forEach(this::restart);
        patiently("a new leader", () -> fences.generation() > generation);
        cluster.workers().forEach(this::restart);
        awaitResults();
    }

    private void restart(Machine machine) {
        machine.kill();
        cluster.boot(machine);
    }

    private void order(Command command) {
        operator.client().command(command, result -> {
            if (!(result instanceof Result.Ok<Verdict>(Verdict.Planned _))
                    && operator.status()
                            .filter(job -> command.equals(new Command.Rescale(job.wantedWorkers())))
                            .isEmpty()) {
                world.timeline().after(SECONDS, () -> order(command));
            }
        });
    }

    private void rescale(int count) {
        order(new Command.Rescale(count));
        patiently(
                count + " workers",
                () -> operator.status()
                        .filter(job ->
                                job.wantedWorkers() == count && job.plan().finished())
                        .isPresent());
    }

    private void awaitResults() {
        senders.touchEveryKey();
        patiently("every result", () -> exactlyOnce.missing().isEmpty());
    }

    private void patiently(String goal, Supplier<Boolean> reached) {
        new Patience(world, cluster, 400 * SECONDS, 250 * MILLIS)
                .await(goal, () -> reached.get() ? Optional.empty() : Optional.of(String.valueOf(operator.status())));
    }
}
