package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Wiretap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One worker grows to two. The old owner keeps more events than it can process, and packing a piece from memory takes it 5 ms. */
class CopiesInIdleTimeTest extends StagedFleet {
    private static final int KEYS = 2_000;
    private static final long PIECE_NANOS = 5 * MILLIS;

    private List<Machine> oldOwners = List.of();
    private int pieces;

    CopiesInIdleTimeTest() {
        super(2, Sizes.transferring(0, 256, Settings.DEFAULTS));
    }

    @Test
    void briefsGetAFixedShareOfAFullLoopAndNoMore() {
        cluster.tap((machine, ports) -> ports.withNetwork(new Wiretap(ports.network(), message -> {
            if (oldOwners.contains(machine) && isPiece(message)) {
                pieces++;
                machine.loop().spend(PIECE_NANOS);
            }
        })));
        roundNanos = SECONDS;
        startUnderLoad(1, 1, KEYS);
        oldOwners = activeWorkers();
        pass(40);
        eventNanos = 3 * MILLIS / 2;
        pass(3);

        growByOne();
        pass(1);
        pieces = 0;
        pass(4);
        assertThat(pieces * PIECE_NANOS).isBetween(4 * SECONDS / 10, 4 * SECONDS / 5);

        eventNanos = 0;
        assertEveryEventIsAnswered();
        world.timeline().runUntil(() -> status().plan().finished(), 60 * SECONDS);
        assertThat(status().plan().finished()).isTrue();
    }

    private static boolean isPiece(Message message) {
        return message instanceof Message.Reply(long _, Response answer)
                && (answer instanceof Response.WorkingSet || answer instanceof Response.Sections);
    }
}
