package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Scenario;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Who gets a dead worker's ranges when there are spares. */
class SharedFailoverTest {
    @Nested
    class WithMuchState extends Failing {
        WithMuchState() {
            super(2);
        }

        @Test
        void theSurvivorsShareItAndASpareJoinsOnceItHasLanded() {
            startAndServeEveryKey();
            List<String> survivors = killOne();

            assertThat(active()).isEqualTo(survivors);
            assertThat(status().problems()).noneMatch(problem -> problem.matches(".*(start more|warming up).*"));
            await("a spare to join", () -> active().size() == scenario.workers());
            serveEveryKey();
        }

        @Test
        void aSurvivorThatLosesItsStoreIsReplacedWithoutWaitingForThat() {
            startAndServeEveryKey();
            snapshotUntil(() -> !cluster.store().runs().isEmpty());
            String stranded = active().getLast();
            var _ = cluster.store().mount(stranded, new TreeMap<>());
            killOne();

            world.timeline().runFor(scenario.settings().moveDeadline().toNanos() / 4);

            assertThat(active()).hasSize(scenario.workers()).doesNotContain(stranded);
        }
    }

    @Nested
    class WithLittleState extends Failing {
        WithLittleState() {
            super(Settings.DEFAULTS.snapshotJournalBytes());
        }

        @Test
        void aSpareTakesOverAtOnce() {
            startAndServeEveryKey();
            List<String> survivors = killOne();

            assertThat(active()).containsAll(survivors).hasSize(scenario.workers());
        }
    }

    private abstract static class Failing extends StagedJob {
        Failing(long journalBytes) {
            super(Scenario.ofFleet(8, withSnapshotsEvery(journalBytes)));
        }

        /** Returns the other active workers, once the failover is planned. */
        List<String> killOne() {
            await(
                    "the ranges' sizes",
                    () -> status().ranges().stream()
                            .noneMatch(range -> range.load().isEmpty()));
            List<String> before = active();
            cluster.workers().stream()
                    .filter(worker -> worker.workerId().equals(before.getFirst()))
                    .forEach(worker -> worker.kill());
            await("the failover", () -> status().plan().reason().equals("failover"));
            return before.subList(1, before.size());
        }

        List<String> active() {
            return status().workers().stream()
                    .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                    .map(worker -> worker.info().id())
                    .toList();
        }

        JobStatus status() {
            return operator.status().orElseThrow();
        }

        private static Settings withSnapshotsEvery(long journalBytes) {
            Settings usual = Settings.DEFAULTS;
            return Sizes.settings(usual.commitBytes(), usual.cacheBytes(), journalBytes);
        }
    }
}
