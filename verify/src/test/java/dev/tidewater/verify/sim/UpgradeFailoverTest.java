package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The only worker with the new code dies in the middle of an upgrade. */
class UpgradeFailoverTest {
    private static final ValueSpec<Long> ADDED = new ValueSpec<>("added", Codecs.LONG);

    record Plain(long events) {}

    record Credited(long events, boolean hasCredit) {}

    @Nested
    class WithAnAddedField extends StagedUpgrade {
        private final ValueSpec<Plain> plain = new ValueSpec<>("account", Codecs.record(Plain.class));
        private final ValueSpec<Credited> credited = new ValueSpec<>("account", Codecs.record(Credited.class));
        private int credits;

        WithAnAddedField() {
            super(Scenario.ofFleet(8));
        }

        @Test
        void oldWorkersDoNotGetTheKeysAndEraseTheField() {
            deploy("old", ledgerWith(plain, state -> state.state(plain).set(new Plain(1))));
            startAndServeEveryKey();
            deploy("new", ledgerWith(credited, state -> state.state(credited).set(new Credited(1, true))));
            Machine first = upgradeOneWorker();
            serveEveryKey();

            first.retire();
            senders.touchEveryKey();
            world.timeline().runFor(30 * Timeline.SECONDS);

            assertThat(status().unowned()).isNotEmpty();
            deploy(
                    "new",
                    ledgerWith(
                            credited,
                            state -> credits += state.state(credited)
                                            .orElse(new Credited(0, false))
                                            .hasCredit()
                                    ? 1
                                    : 0));
            var _ = cluster.addWorker("second");
            serveEveryKey();
            assertThat(credits).isPositive();
        }
    }

    @Nested
    class WithMuchState extends StagedUpgrade {
        WithMuchState() {
            super(Scenario.ofFleet(
                    8, Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 2)));
        }

        @Test
        void aSpareWithTheNewCodeTakesOverAlthoughTheOldWorkersCouldShare() {
            startAndServeEveryKey();
            deploy("new", ledgerWith(ADDED, state -> state.state(ADDED).set(1L)));
            Machine first = upgradeOneWorker();
            serveEveryKey();
            var _ = cluster.addWorker("second");
            await("the second new worker", () -> having(Role.SPARE).contains("second"));

            await(
                    "the ranges' sizes",
                    () -> status().ranges().stream()
                            .noneMatch(range -> range.load().isEmpty()));
            first.retire();

            await("the failover", () -> having(Role.ACTIVE).contains("second"));
            serveEveryKey();
            assertThat(having(Role.ACTIVE)).hasSize(scenario.workers());
        }

        @Test
        void aLoneWorkerWithTheNewCodeIsGivenNothingSoItsDeathStrandsNothing() {
            startAndServeEveryKey();
            deploy("new", ledgerWith(ADDED, state -> state.state(ADDED).set(1L)));
            Machine first = replaceSparesByOne();
            List<Result<Verdict>> verdicts = new ArrayList<>();
            operator.client().command(new Command.Drain(having(Role.ACTIVE).getFirst()), verdicts::add);
            await("the verdict", () -> !verdicts.isEmpty());
            assertThat(verdicts.toString()).contains("start a second");

            serveEveryKey();
            assertThat(having(Role.SPARE)).contains("first");
            assertThat(status().problems()).map(Problem::text).anyMatch(problem -> problem.contains("start a second"));
            first.retire();
            world.timeline().runFor(120 * Timeline.SECONDS);

            assertThat(having(Role.ACTIVE)).isNotEmpty().doesNotContain("first");
            assertThat(status().unowned()).isEmpty();
        }

        @Test
        void butItTakesThePlaceOfAnOldWorkerThatDies() {
            startAndServeEveryKey();
            deploy("new", ledgerWith(ADDED, state -> state.state(ADDED).set(1L)));
            var _ = replaceSparesByOne();

            String old = having(Role.ACTIVE).getFirst();
            cluster.workers().stream()
                    .filter(worker -> worker.workerId().equals(old))
                    .forEach(Machine::retire);
            world.timeline().runFor(120 * Timeline.SECONDS);

            assertThat(having(Role.ACTIVE)).hasSize(scenario.workers()).contains("first");
            serveEveryKey();
        }

        @Test
        void andARescaleThatNeedsItEndsWithAllItsWorkers() {
            startAndServeEveryKey();
            deploy("new", ledgerWith(ADDED, state -> state.state(ADDED).set(1L)));
            var _ = replaceSparesByOne();

            operator.client().command(new Command.Rescale(scenario.workers() + 1), _ -> {});
            world.timeline().runFor(120 * Timeline.SECONDS);

            assertThat(having(Role.ACTIVE)).hasSize(scenario.workers() + 1);
            serveEveryKey();
        }

        @Test
        void noOldWorkerIsGivenTheRangesOfTheLastWorkerWithTheNewCode() {
            startAndServeEveryKey();
            deploy("new", ledgerWith(ADDED, state -> state.state(ADDED).set(1L)));

            upgradeOneWorker().retire();
            world.timeline().runFor(120 * Timeline.SECONDS);

            assertThat(having(Role.ACTIVE)).isNotEmpty().doesNotContain("first");
            assertThat(status().unowned()).isNotEmpty();
        }

        @Test
        void theStatusSaysWhatTheFailoverWaitsForAndItEndsOnceThatIsThere() {
            startAndServeEveryKey();
            deploy("new", ledgerWith(ADDED, state -> state.state(ADDED).set(1L)));

            upgradeOneWorker().retire();

            await(
                    "the reason",
                    () -> status().problems().stream()
                            .map(Problem::text)
                            .anyMatch(problem -> problem.contains("waits for a worker with the newest code")));
            var _ = cluster.addWorker("second");
            serveEveryKey();
        }
    }

    @Nested
    class WithAnIdleWorker extends StagedUpgrade {
        WithAnIdleWorker() {
            super(Scenario.ofFleet(2));
        }

        @Test
        void aSpareWithTheNewCodeTakesOverAlthoughAnOldWorkerIsIdle() {
            startAndServeEveryKey();
            cluster.ensureWorkers(8);
            await("more workers", () -> status().workers().size() == 8);
            carryOut(new Command.Rescale(8));
            deploy("new", ledgerWith(ADDED, state -> state.state(ADDED).set(1L)));
            Machine first = upgradeOneWorker();
            // This leaves an old worker with no range, so a failover has no need of a spare to balance the load.
            carryOut(new Command.Merge(Optional.of(1L)));
            serveEveryKey();
            var _ = cluster.addWorker("second");
            await("the second new worker", () -> having(Role.SPARE).contains("second"));

            await(
                    "the ranges' sizes",
                    () -> status().ranges().stream()
                            .noneMatch(range -> range.load().isEmpty()));
            first.retire();

            await("the failover", () -> having(Role.ACTIVE).contains("second"));
            serveEveryKey();
        }
    }
}
