package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Wiretap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker gives four of its eight partitions to a new one. Their state takes many seconds to copy. */
class SwitchAtOnceTest extends StagedFleet {
    private final Set<Epoch> handedOver = new HashSet<>();

    SwitchAtOnceTest() {
        super(8, Sizes.transferring(100, 64, Settings.DEFAULTS));
    }

    @BeforeEach
    void start() {
        cluster.tap((_, ports) -> ports.withNetwork(new Wiretap(ports.network(), message -> {
            if (message instanceof Message.Handover handover) {
                handedOver.add(handover.closing().epoch());
            }
        })));
        startUnderLoad(1, 1);
        pass(35);
        handedOver.clear();
    }

    @AfterEach
    void end() {
        assertEveryEventIsAnswered();
    }

    @Test
    void allRangesChangeHandsAtOnce() {
        growByOne();
        world.timeline().runFor(100 * MILLIS);

        assertThat(handedOver).hasSize(4);
        assertThat(status().plan().movingRanges()).isPositive();
        pass(3);
        assertThat(takeLongestWaitMillis()).isLessThan(300);
        assertThat(problems()).isEmpty();
    }

    @Test
    void readsDoNotWaitForTheCopy() {
        growByOne();
        List<Result<?>> answers = new ArrayList<>();
        for (int key = 0; key < scenario.keys(); key++) {
            operator.client().read(Codecs.STRING.encode("k" + key), false, answers::add);
        }
        world.timeline().runFor(300 * MILLIS);

        assertThat(status().plan().movingRanges()).isPositive();
        assertThat(answers).hasSize(scenario.keys()).allMatch(Result.Ok.class::isInstance);
    }

    @Test
    void anOrderThatOvertakesTheCopyDelaysNothing() {
        growByOne();
        order(new Command.Rescale(1));
        pass(4);

        assertThat(activeWorkers()).hasSize(1);
        assertThat(takeLongestWaitMillis()).isLessThan(300);
    }
}
