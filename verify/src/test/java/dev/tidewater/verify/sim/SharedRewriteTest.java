package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that has counted each key once on four partitions is restored onto another number. Each key must then count on to two. */
class SharedRewriteTest extends StagedCounts {
    private static final int KEYS = 300;
    private static final int WORKERS = 3;

    private final Set<Long> askedWorkers = new HashSet<>();
    private final Set<String> writtenByWorkers = new HashSet<>();
    private final List<String> declined = new ArrayList<>();
    private final List<String> refusals = new ArrayList<>();

    SharedRewriteTest() {
        super(Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 16 << 10));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 8, 67})
    void theWorkersRewriteAllOfIt(int partitions) {
        saveAndPrepare(partitions);
        startUntilWorkersAreAsked();
        assertEveryKeyCountsOn();
        assertThat(writtenByWorkers).isNotEmpty().containsAll(rewrittenFiles());
    }

    @Test
    void aWorkerLosesPowerAndAnotherIsRestarted() {
        saveAndPrepare(6);
        startUntilWorkersAreAsked();
        worker(0).losePower();
        restart(List.of(worker(1)));

        assertEveryKeyCountsOn();
    }

    @Test
    void theControllersAreRestarted() {
        saveAndPrepare(6);
        startUntilWorkersAreAsked();
        restart(cluster.controllers());

        assertEveryKeyCountsOn();
    }

    @Test
    void aWorkerWritesToACopyOfTheStore() {
        saveAndPrepare(6);
        var _ = cluster.store().mount(worker(0).host(), cluster.store().copy());
        startUntilWorkersAreAsked();

        assertEveryKeyCountsOn();
    }

    @Test
    void aWorkersDiskHangs() {
        saveAndPrepare(6);
        var _ = worker(0).disk().slowDown(3600 * SECONDS);
        startUntilWorkersAreAsked();
        pass(10);
        assertThat(declined).anyMatch(why -> why.contains(Client.MOVES_STATE) && why.contains("3 workers help"));

        assertEveryKeyCountsOn();
    }

    @Test
    void theControllerDoesItIfEveryWorkersDiskIsFull() {
        saveAndPrepare(6);
        List<Runnable> cures =
                cluster.workers().stream().map(worker -> worker.disk().fill()).toList();
        startUntilWorkersAreAsked();
        pass(60);
        cures.forEach(Runnable::run);

        assertEveryKeyCountsOn();
        assertThat(writtenByWorkers).isEmpty();
    }

    @Test
    void theStartIsRefusedIfNobodyCanReadAFile() {
        saveAndPrepare(6);
        startUntilWorkersAreAsked();
        var _ = cluster.store()
                .lose(cluster.store().names().stream()
                        .filter(name -> name.endsWith(".run"))
                        .toList());
        pass(120);

        assertThat(refusals).singleElement().asString().contains("could not be moved to the new partitions");
    }

    private void saveAndPrepare(int partitions) {
        cluster.kafka().grow(INPUT, 4);
        startOneWorker();
        sendToAll("fill");
        sendToAll("count");
        pass(10);
        SavepointId id = saveAndLoseTheJob();
        cluster.kafka().recreate(INPUT, partitions);
        cluster.startFrom(
                new Origin(id, JobSchema.of(cluster.job(), List.of()), true, refusals::add).allowingRepeats());
        cluster.controllers().forEach(Machine::kill);
        cluster.overhearControllers((_, message) -> overhear(message));
        cluster.ensureWorkers(WORKERS);
        pass(2);
        assertThat(rewrittenFiles()).isEmpty();
    }

    private void overhear(Message message) {
        switch (message) {
            case Message.Call call
            when call.request() instanceof Request.Rewrite rewrite -> askedWorkers.add(rewrite.nonce());
            case Message.Reply(long _, Response.Rewritten answer) ->
                answer.written().stream()
                        .flatMap(layers -> layers.views().stream())
                        .forEach(view -> writtenByWorkers.add(view.run().name()));
            case Message.Reply(long _, Response.Declined(String why)) -> declined.add(why);
            default -> {}
        }
    }

    private void startUntilWorkersAreAsked() {
        cluster.controllers().forEach(cluster::boot);
        world.timeline().runUntil(() -> askedWorkers.size() == WORKERS, 60 * SECONDS);
        assertThat(askedWorkers).hasSize(WORKERS);
    }

    private void assertEveryKeyCountsOn() {
        pass(90);
        rescaleToOne();
        sendToAll("count");
        pass(60);

        assertThat(refusals).isEmpty();
        assertThat(counts()).hasSize(2 * KEYS);
        assertThat(counts().subList(KEYS, 2 * KEYS)).containsOnly(2L);
    }

    private List<String> rewrittenFiles() {
        return cluster.store().runs().stream()
                .filter(name -> name.contains(".t0."))
                .toList();
    }

    private void sendToAll(String value) {
        IntStream.range(0, KEYS).forEach(key -> send("k" + key, value));
    }

    private Machine worker(int index) {
        return cluster.workers().get(index);
    }
}
