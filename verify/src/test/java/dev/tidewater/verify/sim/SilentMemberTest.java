package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.TwinChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A worker dies with the leader, just after it has taken over a range. Its journal is offline, so its term cannot be closed. */
class SilentMemberTest extends StagedFleet {
    private static final int WORKERS = 4;
    private static final int KEYS = 200;

    private final Map<String, Admission> admissions = new HashMap<>();
    private int adoptions;

    SilentMemberTest() {
        super(WORKERS, Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 16_384));
    }

    @Test
    void theOthersGarbageIsStillCollectedAndNothingThatItNeedsIs() {
        OwnershipChecker ownership = new OwnershipChecker(world.coverage(), _ -> {});
        FenceChecker fences = new FenceChecker(world.coverage(), ownership);
        fences.listen(this::onDecision);
        cluster.kafka().observe(fences);
        startUnderLoad(WORKERS, 1, KEYS);
        new TwinChecker(world.timeline(), cluster, ownership).start();
        pass(20);
        List<Machine> givers = activeWorkers();
        Machine taker = cluster.workers().stream()
                .filter(worker -> !givers.contains(worker))
                .findFirst()
                .orElseThrow();
        Machine leader = leader();
        int before = adoptions;
        order(new Command.Drain(String.valueOf(givers.getFirst().workerId())));
        assertThat(world.timeline().runUntil(() -> adoptions > before, 10 * SECONDS))
                .isTrue();

        Runnable mend = cluster.kafka().stalls().fail(new Partition(Cluster.TOPICS.journal(), journalOf(taker)));
        taker.retire();
        leader.kill();
        pass(40);
        int runs = cluster.store().runs().size();
        long start = startOfJournalOf(givers.getLast());
        pass(120);

        assertThat(startOfJournalOf(givers.getLast())).isGreaterThan(start);
        assertThat(cluster.store().runs()).hasSizeLessThan(3 * runs / 2);
        mend.run();
        assertEveryEventIsAnswered();
    }

    private void onDecision(ControlEvent event) {
        if (event instanceof ControlEvent.Admitted admitted) {
            admissions.put(admitted.admission().info().id(), admitted.admission());
        }
        adoptions += event instanceof ControlEvent.Adopted ? 1 : 0;
    }

    private int journalOf(Machine worker) {
        return Objects.requireNonNull(admissions.get(worker.workerId())).journal();
    }

    private long startOfJournalOf(Machine worker) {
        return cluster.kafka()
                .partitions(Cluster.TOPICS.journal())
                .get(journalOf(worker))
                .extent()
                .start();
    }
}
