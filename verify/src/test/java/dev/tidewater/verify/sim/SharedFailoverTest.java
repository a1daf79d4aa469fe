package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.Optional;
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

            assertThat(activeIn(atFailover.orElseThrow())).isEqualTo(survivors);
            assertThat(atFailover.orElseThrow().problems())
                    .map(Problem::text)
                    .noneMatch(problem -> problem.matches(".*(start more|warming up).*"));
            await(
                    "a spare to join",
                    () -> active().size() == scenario.workers()
                            && active().containsAll(survivors)
                            && status().plan().number()
                                    > atFailover.orElseThrow().plan().number());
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

            assertThat(activeIn(atFailover.orElseThrow()))
                    .containsAll(survivors)
                    .hasSize(scenario.workers());
        }
    }

    private abstract static class Failing extends StagedJob {
        Optional<JobStatus> atFailover = Optional.empty();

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
            lookForTheFailover();
            await("the failover", () -> atFailover.isPresent());
            return before.subList(1, before.size());
        }

        /** So little state can land, and the next plan be made, between two of the operator's usual looks. */
        private void lookForTheFailover() {
            operator.client().status(answer -> {
                if (answer instanceof Result.Ok<JobStatus>(JobStatus job)
                        && job.plan().reason().equals("failover")) {
                    atFailover = Optional.of(job);
                } else {
                    world.timeline().after(Timeline.MILLIS, this::lookForTheFailover);
                }
            });
        }

        List<String> active() {
            return activeIn(status());
        }

        static List<String> activeIn(JobStatus job) {
            return job.workers().stream()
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
