package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimPartition;
import org.junit.jupiter.api.Test;

/** A few dead letters wait for their topic, while the job's other outputs flow on. */
class StuckOutputTest extends StagedJob {
    StuckOutputTest() {
        super(Scenario.ofFleet(3, Sizes.settings(20_000, Settings.DEFAULTS.cacheBytes(), 20_000)));
    }

    @Test
    void theJournalIsStillTrimmedAndAFailoverLosesNothing() {
        startAndServeEveryKey();
        Runnable mend = cluster.kafka().takeOffline(Ledger.DEAD_LETTERS);
        senders.sendLargeRubbish();
        for (int round = 0; round < 3_000; round++) {
            senders.touchEveryKey();
            world.timeline().runFor(100 * MILLIS);
        }

        assertThat(operator.status().orElseThrow().problems()).anyMatch(it -> it.contains("cannot publish"));
        for (SimPartition journal : cluster.kafka().partitions(Cluster.TOPICS.journal())) {
            assertThat(journal.extent().end() - journal.extent().start()).isLessThan(1_500);
        }

        for (Machine worker : cluster.workers()) {
            worker.losePower();
            cluster.boot(worker);
        }
        mend.run();
        serveEveryKey();
    }
}
