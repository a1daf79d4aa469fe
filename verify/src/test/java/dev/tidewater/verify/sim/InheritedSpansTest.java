package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Orders that come while a range's recent changes are half sent, and not yet saved. */
class InheritedSpansTest extends StagedJob {
    private boolean lastPiecesAreLost = true;
    private int firstPieces;
    private Runnable mendStore = () -> {};

    /** Each piece of a span is then one commit. */
    InheritedSpansTest() {
        super(Scenario.ofFleet(8, Sizes.transferring(0, 16, Settings.DEFAULTS)));
    }

    @BeforeEach
    void startAndKeepSpansFromBeingSaved() {
        cluster.tap((_, ports) -> NetworkTap.around(ports, this::passes));
        startAndServeEveryKey();
        senders.sendMany(400);
        progress.await("every result", exactlyOnce::missing);
        serveEveryKey();
        mendStore = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
    }

    @Test
    void recentChangesAreSentOnceHoweverManyEpochsInheritThem() {
        orderInTurn(8);
        int sentOnce = firstPieces;
        assertThat(sentOnce).isPositive();

        orderInTurn(5, 8, 5, 8);

        assertThat(firstPieces).isEqualTo(sentOnce);
        serveEveryKeyFromTheStore();
    }

    @Test
    void aWorkerThatHasTheRecentChangesOfAPartAsksForThoseOfTheWhole() {
        orderInTurn(3);
        lastPiecesAreLost = false;
        orderInTurn(1);

        serveEveryKeyFromTheStore();
    }

    private void serveEveryKeyFromTheStore() {
        mendStore.run();
        lastPiecesAreLost = false;
        progress.await("the job to be at rest", progress::unrest);
        world.timeline().runFor(10 * Timeline.SECONDS);
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        serveEveryKey();
    }

    private boolean passes(Message message) {
        if (message instanceof Message.Call call && call.request() instanceof Request.ReadSpan read) {
            firstPieces += read.fromCommit() == read.span().firstCommit() ? 1 : 0;
            return read.fromCommit() < read.span().lastCommit() || !lastPiecesAreLost;
        }
        return true;
    }

    private void orderInTurn(int... sizes) {
        for (int size : sizes) {
            operator.client().command(new Command.Rescale(size), _ -> {});
            world.timeline().runFor(500 * Timeline.MILLIS);
        }
    }
}
