package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.wire.ShuffleCompressor;
import dev.tidewater.verify.sim.cluster.Wiretap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Eight workers shrink to five in a billing run, which goes through all keys while their state is still being copied. Fetching a key
 * costs each end as much processor time as billing it, which is about what real workers were measured to pay.
 */
class BusyShrinkTest extends StagedFleet {
    private static final int KEYS = 8_000;
    private static final long BILL_NANOS = 10 * MILLIS;

    private final ShuffleCompressor compressor = new ShuffleCompressor();

    BusyShrinkTest() {
        super(40, Sizes.transferring(100));
    }

    @Test
    void aShrinkThatLeavesWorkersHalfBusyAddsUnderHalfASecond() {
        assertThat(millisAddedByAShrink(25)).isLessThan(500);
    }

    @Test
    void soDoesOneThatLeavesThemAFifthOfTheirTime() {
        long added = millisAddedByAShrink(40);

        KnownBug.expectFailure("K46", "to be less than", () -> assertThat(added).isLessThan(500));
    }

    /** Over the longest wait of the same load on five workers, once all state has landed. */
    private long millisAddedByAShrink(int billsPerRound) {
        cluster.tap((machine, ports) -> ports.withNetwork(new Wiretap(ports.network(), message -> {
            int keys = keysFetchedBy(message);
            if (keys > 0) {
                machine.loop().spend(keys * BILL_NANOS);
            }
        })));
        roundNanos = 6 * SECONDS;
        startUnderLoad(8, 0, KEYS);
        roundNanos = 100 * MILLIS;
        eventNanos = BILL_NANOS;
        billFrom(0, billsPerRound);
        pass(10);
        assertThat(takeLongestWaitMillis()).isLessThan(500);

        order(new Command.Rescale(5));
        pass(5);
        world.timeline().runUntil(() -> status().plan().finished(), 600 * SECONDS);
        pass(10);
        long inTheShrink = takeLongestWaitMillis();
        pass(40);
        long afterwards = takeLongestWaitMillis();

        assertThat(activeWorkers()).hasSize(5);
        assertThat(fences()).isZero();
        assertThat(afterwards).as("five workers can carry the load").isLessThan(500);
        eventNanos = 0;
        assertEveryEventIsAnswered();
        return inTheShrink - afterwards;
    }

    private void billFrom(int first, int count) {
        IntStream.range(0, KEYS).forEach(key -> quietKeys.add("k" + key));
        IntStream.range(first, first + count).forEach(key -> quietKeys.remove("k" + key % KEYS));
        world.timeline().after(roundNanos, () -> billFrom(first + count, count));
    }

    private int keysFetchedBy(Message message) {
        return switch (message) {
            case Message.Reply(long _, Response.Pages pages) ->
                pages.packedKeys().size();
            case Message.Reply(long _, Response.Compressed packed) ->
                keysFetchedBy(Message.FORMAT.decode(compressor.decompress(packed.reply())));
            default -> 0;
        };
    }
}
