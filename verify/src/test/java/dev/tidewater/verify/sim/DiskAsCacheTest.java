package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.worker.GracefulShutdown;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Workers that do without files on their disks, or without an earlier owner's. */
class DiskAsCacheTest extends StagedJob {
    private final List<GracefulShutdown.Outcome> exits = new ArrayList<>();

    @BeforeEach
    void startWithFiles() {
        startAndServeEveryKey();
        snapshotUntil(() -> !cluster.store().runs().isEmpty());
    }

    @Test
    void aJobWhoseDisksHoldNothingWorksAndRescalesAndFillsThemWhenThereIsRoom() {
        List<Runnable> lifts = cluster.workers().stream()
                .map(worker -> worker.disk().limitTo(2))
                .toList();
        await("the disks to be emptied", () -> usedBytes() == 0 && storeOnlyBytes() > 0);

        await(
                "every report",
                () -> operator.status().orElseThrow().workers().stream()
                        .allMatch(worker -> worker.counters().diskCapacityBytes() == 1));
        List<Result<Verdict>> previews = new ArrayList<>();
        operator.client().preview(new Command.Rescale(1), previews::add);
        await("the dry run", () -> !previews.isEmpty());
        assertThat(previews.getFirst().toString()).contains("It would read the rest from the store");

        operator.client().command(new Command.Rescale(8), _ -> {});
        serveEveryKey();
        progress.await("the move to land", progress::unrest);

        lifts.forEach(Runnable::run);
        await("the files to come back", () -> usedBytes() > 0 && storeOnlyBytes() == 0);
        serveEveryKey();
    }

    @Test
    void noFileIsEvictedWhileTheStoreIsAway() {
        Machine owner = fullest();
        long before = owner.disk().usedBytes();
        Runnable heal = world.weather().cut(Set.of(owner.host()), Set.of(Weather.STORE));
        var _ = owner.disk().limitTo(2);

        world.timeline().runFor(3 * Timeline.SECONDS);
        assertThat(owner.disk().usedBytes()).isEqualTo(before);

        heal.run();
        await("the disk to be emptied", () -> owner.disk().usedBytes() == 0);
    }

    @Test
    void aStoppedWorkerDoesNotWaitForItsFilesToArrive() {
        stopWhileNoFileCanArrive(fullest());

        assertThat(exits).containsExactly(GracefulShutdown.Outcome.DRAINED);
        serveEveryKey();
    }

    @Test
    void aStoppedWorkerStaysWhileTheStoreDoesNotAnswer() {
        Machine owner = fullest();
        var _ = world.weather().cut(Set.of(owner.host()), Set.of(Weather.STORE));

        stopWhileNoFileCanArrive(owner);

        assertThat(exits).isEmpty();
    }

    private void stopWhileNoFileCanArrive(Machine owner) {
        List<Runnable> makeRoom =
                cluster.workers().stream().map(worker -> worker.disk().fill()).toList();
        owner.terminate(Duration.ofMinutes(3), exits::add);
        world.timeline().runFor(13 * scenario.settings().failureTimeout().toNanos());
        makeRoom.forEach(Runnable::run);
    }

    private Machine fullest() {
        return Collections.max(
                cluster.workers(),
                Comparator.comparingLong(worker -> worker.disk().usedBytes()));
    }

    private long usedBytes() {
        return cluster.workers().stream()
                .mapToLong(worker -> worker.disk().usedBytes())
                .sum();
    }

    private long storeOnlyBytes() {
        return operator.status().orElseThrow().workers().stream()
                .mapToLong(worker -> worker.counters().storeOnlyBytes())
                .sum();
    }
}
