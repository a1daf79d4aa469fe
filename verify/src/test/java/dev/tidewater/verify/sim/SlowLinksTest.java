package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.SlowMachine;
import dev.tidewater.verify.sim.world.Dice;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A crowded network slows a minority of the links at any moment, and spares the controller's. */
class SlowLinksTest extends StagedFleet {
    SlowLinksTest() {
        super(16, Settings.DEFAULTS);
        roundNanos = 250 * MILLIS;
    }

    @Test
    void slowLinksFromManyWorkersToMostBrokersAreNoWorkersFault() {
        startUnderLoad(14, 2);
        Dice dice = new Dice(1);
        Set<String> named = new HashSet<>();

        for (int spell = 0; spell < 20; spell++) {
            List<Runnable> cures = Stream.generate(() -> dice.pick(activeWorkers()))
                    .distinct()
                    .limit(5)
                    .map(machine -> world.weather()
                            .slowness()
                            .delayLink(machine.host(), Set.of(dice.below(2)), dice.uniform(150 * MILLIS, 500 * MILLIS)))
                    .toList();
            pass(2);
            problems(KafkaProblem.BROKER_SLOW).forEach(problem -> named.add(problem.subject()));
            cures.forEach(Runnable::run);
        }

        assertThat(fences()).isZero();
        assertThat(named).containsOnly("b0:9092", "b1:9092");

        pass(15);
        Machine slow = ownerOf(HOT_KEY);
        SlowMachine.LATE_LINK.afflict(world, slow);
        pass(4);

        assertThat(activeWorkers()).as("once the network is calm").doesNotContain(slow);
        assertEveryEventIsAnswered();
    }
}
