package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator drains one worker, or gives another order, just after a worker has had SIGTERM. */
class DrainBesideAStopTest extends StagedFleet {
    DrainBesideAStopTest() {
        super(6, Settings.DEFAULTS);
    }

    @ParameterizedTest
    @CsvSource({"0, 2", "1, 3", "2, 3"})
    void onePlanTakesTheRangesOfBoth(int spares, int wanted) {
        startUnderLoad(3, spares);
        List<Machine> leaving = activeWorkers().subList(0, 2);

        var _ = stopAndDrain(leaving.getFirst(), leaving.getLast());

        assertThat(status().plan().reason())
                .isEqualTo("drain " + leaving.getLast().workerId());
        assertThat(activeWorkers()).hasSize(1 + spares).doesNotContainAnyElementsOf(leaving);
        leaving.forEach(cluster::boot);
        pass(30);
        assertThat(activeWorkers()).hasSize(wanted);
        assertEveryEventIsAnswered();
    }

    @Test
    void theLastWorkerThatStaysIsNotDrained() {
        startUnderLoad(2, 0);
        List<Machine> workers = activeWorkers();

        assertThat(stopAndDrain(workers.getFirst(), workers.getLast())).contains("start another first");

        assertThat(activeWorkers()).containsExactly(workers.getLast());
        assertEveryEventIsAnswered();
    }

    @ParameterizedTest
    @CsvSource({"rebalance, 0", "rebalance, 1", "split, 0", "split, 1"})
    void anotherOrderAlsoEmptiesTheWorkerThatIsStopping(String order, int spares) {
        startUnderLoad(2, spares);
        Machine stopped = activeWorkers().getFirst();
        Optional<String> range = owners().entrySet().stream()
                .filter(owned -> !owned.getValue().equals(stopped.workerId()))
                .map(owned -> owned.getKey().toString())
                .sorted()
                .findFirst();

        var _ = stopAndOrder(stopped, order.equals("split") ? new Command.Split(range) : new Command.Rebalance());

        assertThat(status().plan().reason()).startsWith(order);
        assertThat(activeWorkers()).hasSize(1 + spares).doesNotContain(stopped);
        cluster.boot(stopped);
        pass(30);
        assertThat(owners().values().stream().distinct()).hasSize(2);
        assertEveryEventIsAnswered();
    }

    private String stopAndDrain(Machine stopped, Machine drained) {
        return stopAndOrder(stopped, new Command.Drain(drained.workerId()));
    }

    /** Returns the answer to the order. */
    private String stopAndOrder(Machine stopped, Command command) {
        stopped.terminate(Duration.ofSeconds(8), _ -> {});
        world.timeline().runFor(250 * MILLIS);
        List<Object> answers = new ArrayList<>();
        operator.client().command(command, answers::add);
        pass(15);
        return answers.toString();
    }
}
