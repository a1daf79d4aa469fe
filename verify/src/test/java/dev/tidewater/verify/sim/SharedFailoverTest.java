package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Who gets a dead worker's ranges when there are spares. */
class SharedFailoverTest {
    @Nested
    class WithMuchState extends Failing {
        WithMuchState() {
            super(200);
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
            assertASurvivorWithNoStoreIsSoonReplaced();
        }
    }

    /** Five workers and four spares. Any cache is then too much for one heir. */
    @Nested
    class WithManyKeysInUse extends Failing {
        WithManyKeysInUse() {
            super(2);
        }

        @Test
        void sparesHelpTheSurvivorsAndAreSparesAgainAfterwards() {
            startAndServeEveryKey();
            List<String> survivors = killOne();

            assertThat(activeIn(atFailover.orElseThrow()))
                    .containsAll(survivors)
                    .hasSize(8);
            awaitTheUsualSizeWith(survivors, 3);
        }

        @Test
        void alsoIfTheLeaderDiesMeanwhile() {
            startAndServeEveryKey();
            onFailover =
                    job -> cluster.machineAt(job.controller()).orElseThrow().kill();

            killOne();

            await("the usual size", () -> isAtRestWith(scenario.workers(), 3));
            serveEveryKey();
        }

        @Test
        void theyDoAlsoWhenMoreThanAThirdOfTheFleetHasDied() {
            startAndServeEveryKey();
            List<String> survivors = kill(2);

            assertThat(activeIn(atFailover.orElseThrow()))
                    .containsAll(survivors)
                    .hasSize(7);
            awaitTheUsualSizeWith(survivors, 2);
        }

        @Test
        void sparesShareTheRangesOfALoneWorker() {
            startAndServeEveryKey(1);
            killOne();

            assertThat(activeIn(atFailover.orElseThrow())).hasSize(8);
            await("one worker and seven spares", () -> isAtRestWith(1, 7));
            serveEveryKey();
        }

        @Test
        void aSpareThatHasStayedExitsWhenTheJobShrinks() {
            startAndServeEveryKey();
            awaitTheUsualSizeWith(killOne(), 3);

            operator.client().command(new Command.Rescale(1), _ -> {});

            await("four workers to exit", () -> isAtRestWith(1, 3));
        }

        @Test
        void aSurvivorThatLosesItsStoreIsReplacedAsSoon() {
            assertASurvivorWithNoStoreIsSoonReplaced();
        }

        private void awaitTheUsualSizeWith(List<String> survivors, int spares) {
            await("the usual size", () -> isAtRestWith(scenario.workers(), spares));
            assertThat(active()).containsAll(survivors);
            serveEveryKey();
        }

        private boolean isAtRestWith(int workers, int spares) {
            return status().plan().number() > atFailover.orElseThrow().plan().number()
                    && status().plan().finished()
                    && active().size() == workers
                    && status().workers().size() == workers + spares
                    && status().workers().stream().noneMatch(worker -> worker.role() == JobStatus.Role.LEAVING);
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
        Consumer<JobStatus> onFailover = _ -> {};

        Failing(long journalBytes) {
            super(Scenario.ofFleet(8, withSnapshotsEvery(journalBytes)));
        }

        void assertASurvivorWithNoStoreIsSoonReplaced() {
            startAndServeEveryKey();
            snapshotUntil(() -> !cluster.store().runs().isEmpty());
            String stranded = active().getLast();
            var _ = cluster.store().mount(stranded, new TreeMap<>());
            killOne();

            world.timeline().runFor(scenario.settings().moveDeadline().toNanos() / 4);

            assertThat(active()).hasSize(scenario.workers()).doesNotContain(stranded);
        }

        List<String> killOne() {
            return kill(1);
        }

        /** Returns the other active workers, once the failover is planned. */
        List<String> kill(int count) {
            await(
                    "the ranges' sizes",
                    () -> status().ranges().stream()
                            .noneMatch(range -> range.load().isEmpty()));
            List<String> before = active();
            cluster.workers().stream()
                    .filter(worker -> before.subList(0, count).contains(worker.workerId()))
                    .forEach(worker -> worker.kill());
            lookForTheFailoverOf(before.subList(0, count));
            await("the failover", () -> atFailover.isPresent());
            return before.subList(count, before.size());
        }

        /** So little state can land, and the next plan be made, between two of the operator's usual looks. */
        private void lookForTheFailoverOf(List<String> dead) {
            operator.client().status(answer -> {
                if (answer instanceof Result.Ok<JobStatus>(JobStatus job)
                        && job.plan().reason().equals("failover")
                        && activeIn(job).stream().noneMatch(dead::contains)) {
                    atFailover = Optional.of(job);
                    onFailover.accept(job);
                } else {
                    world.timeline().after(Timeline.MILLIS, () -> lookForTheFailoverOf(dead));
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
