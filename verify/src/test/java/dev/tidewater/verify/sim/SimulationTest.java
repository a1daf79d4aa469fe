package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.adapters.runtime.Continuations;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.verify.Main;
import dev.tidewater.verify.sim.check.IdReader;
import dev.tidewater.verify.sim.twins.EndSituation;
import dev.tidewater.verify.sim.world.GrowthSituation;
import dev.tidewater.verify.sim.world.InputSituation;
import dev.tidewater.verify.sim.world.MendSituation;
import dev.tidewater.verify.sim.world.PartSituation;
import dev.tidewater.verify.sim.world.SaveSituation;
import dev.tidewater.verify.sim.world.ScanSituation;
import dev.tidewater.verify.sim.world.TableSituation;
import dev.tidewater.verify.sim.world.Trace;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    @BeforeAll
    static void silenceTheEngine() {
        Trace.silence();
    }

    @Test
    void twoThousandSeedsKeepEveryPromiseAndReachEveryRarePath() throws IOException {
        Campaign campaign = Campaign.run(SimulatedJob.LEDGER, 1, 2_000, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(campaign.missedMarks())
                .filteredOn(mark -> mark != ServiceOutageTest.RARE_PATH)
                .isEmpty();
        assertThat(Campaign.MARKS.stream().map(Enum::name)).containsAll(countersOfTheTraps());
    }

    @Test
    void outputsThatAreHarmedRepeatOrLoseOnlyWhatAnOperatorAgreedTo() {
        Campaign campaign = Campaign.run(SimulatedJob.OUTPUTS, 1, 400, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void readersThatDropRepeatsByTheirIdsSeeEachResultOnce() {
        Campaign campaign = Campaign.run(SimulatedJob.OUTPUT_IDS, 1, 50, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(campaign.coverage().count(IdReader.Mark.REPEAT_DROPPED_BY_ITS_ID))
                .isPositive();
    }

    @Test
    void recordsInPartsCountOnlyIfEveryPartPrecedesTheFence() {
        Campaign campaign = Campaign.run(SimulatedJob.PARTS, 1, 60, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(List.of(PartSituation.values()))
                .allMatch(situation -> campaign.coverage().count(situation) > 0);
    }

    @Test
    void aSlowCopyStallsNoRange() {
        assertThat(Campaign.run(SimulatedJob.CALM_COPIES, 1, 60, CORES, _ -> {}).failures())
                .isEmpty();
    }

    @Test
    void rescalesWithSlowCopiesKeepEveryPromise() {
        Campaign campaign = Campaign.run(SimulatedJob.SLOW_COPIES, 1, 40, CORES, _ -> {});

        assertThat(campaign.failures()).isEmpty();
    }

    @Test
    void chainedWindowsAndCombinedRecordsCountEachEventOnce() {
        assertThat(Campaign.run(SimulatedJob.ROLLUPS, 1, 30, CORES, _ -> {}).failures())
                .isEmpty();
    }

    @Test
    void aMendIsMadeOnceAndErasesNoEvent() {
        Campaign campaign = Campaign.run(SimulatedJob.MENDS, 1, 100, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(List.of(MendSituation.values()))
                .allSatisfy(situation -> assertThat(campaign.coverage().count(situation))
                        .as(situation.name())
                        .isPositive());
    }

    @Test
    void mendsThatChangeNothingLeaveATwinsAnswersRight() {
        Campaign campaign = Campaign.run(SimulatedJob.MENDED_TWINS, 1, 24, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(campaign.coverage().count(MendSituation.RECORDS_COMPARED)).isPositive();
    }

    @Test
    void repeatsOuterJoinsTablesAndRankingsGiveTheSameAnswersInBothTwins() {
        Campaign campaign = Campaign.run(SimulatedJob.OPERATOR_TWINS, 1, 30, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void aJobHasPublishedEveryAnswerWhenItEnds() {
        Campaign campaign = Campaign.run(SimulatedJob.ENDED_TWINS, 1, 48, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(List.of(EndSituation.values()))
                .allSatisfy(situation -> assertThat(campaign.coverage().count(situation))
                        .as(situation.name())
                        .isPositive());
    }

    @Test
    void aScanShowsEachKeyOnceAndAsAReadWould() {
        Campaign campaign = Campaign.run(SimulatedJob.SCANS, 1, 50, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(List.of(ScanSituation.values()))
                .allSatisfy(situation -> assertThat(campaign.coverage().count(situation))
                        .as(situation.name())
                        .isPositive());
    }

    @Test
    void allSpellingsOfAKeyShareItsStateAndItsTombstone() {
        Campaign campaign = Campaign.run(SimulatedJob.SPELLINGS, 1, 50, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void headersAndTombstonesComeOnceAndInTheirKeysOrder() {
        Campaign campaign = Campaign.run(SimulatedJob.WHOLE_RECORDS, 1, 50, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void theLedgerCountsEachEventOnceAfterItsInputHasGrown() {
        Campaign campaign = Campaign.run(SimulatedJob.GROWN_LEDGER, 1, 12, CORES, _ -> {});

        assertThat(campaign.failures()).isEmpty();
    }

    @Test
    void routineWorkOnBrokersNeedsNoOperator() {
        Campaign campaign = Campaign.run(SimulatedJob.MAINTENANCE, 1, 50, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(campaign.coverage().count(CoverageMark.FLOOR_TRUSTED_ACROSS_ELECTIONS))
                .isPositive();
    }

    @Test
    void aStalledPartitionDelaysOnlyItsOwnResultsThroughMovesAndFailovers() {
        Campaign campaign = Campaign.run(SimulatedJob.STALLS, 1, 100, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void timersWindowsAndStagesGiveWhatOnePassOverTheLogGives() {
        Campaign campaign = Campaign.run(SimulatedJob.ALARMS, 1, 600, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void eachEventOfAJoinSeesTheRowsOfItsTime() {
        for (SimulatedJob job : List.of(SimulatedJob.JOINS, SimulatedJob.STOPPED_JOINS)) {
            Campaign campaign = Campaign.run(job, 1, job == SimulatedJob.JOINS ? 100 : 25, CORES, _ -> {});

            assertThat(campaign.failures())
                    .extracting(failed -> job + " seed " + failed.seed() + ": " + failed.failure())
                    .isEmpty();
            assertThat(Campaign.JOIN_MARKS).allMatch(mark -> campaign.coverage().count(mark) > 0);
        }
    }

    @Test
    void eachEventCountsOnceThroughChangesOfTheGraph() {
        Campaign campaign = Campaign.run(SimulatedJob.GRAPHS, 1, 60, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(List.of(SaveSituation.GRAPH_CHANGED, SaveSituation.GRAPH_CHANGE_CALLED_OFF))
                .allMatch(situation -> campaign.coverage().count(situation) > 0);
    }

    @Test
    void requestsAreMadeOnceAndOnlyByAKeysOwner() {
        Campaign campaign = Campaign.run(SimulatedJob.REQUESTS, 1, 200, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void aNewJobLoadsItsTableRightlyWhateverThePastOfItsTopic() {
        Campaign campaign = Campaign.run(SimulatedJob.TABLES, 1, 150, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(TableSituation.values())
                .allMatch(situation -> campaign.coverage().count(situation) > 0);
    }

    @Test
    void anInputThatChangesGivesNoWrongResultAndAlwaysHasAWayOut() {
        Campaign campaign = Campaign.run(SimulatedJob.INPUTS, 1, 300, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(InputSituation.values())
                .allMatch(situation -> campaign.coverage().count(situation) > 0);
    }

    @Test
    void aJoinSeesTheRowsOfItsTimeWhileItsStreamAndTablesGainPartitions() {
        assertThat(Campaign.run(SimulatedJob.GROWING_JOINS, 1, 20, CORES, _ -> {})
                        .failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void aJobFollowsItsInputToMorePartitionsAndKeepsEachProducersOrder() {
        Campaign campaign = Campaign.run(SimulatedJob.GROWTH, 1, 100, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
        assertThat(GrowthSituation.values())
                .allMatch(situation -> campaign.coverage().count(situation) > 0);
    }

    @Test
    void skipsCountOnceAndTheStatusOwnsUpToEveryStall() {
        Campaign campaign = Campaign.run(SimulatedJob.POISON, 1, 200, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void aSlowCallFencesNobodyAndOneThatHangsCostsOneRestart() {
        Campaign campaign = Campaign.run(SimulatedJob.HANGS, 1, 40, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void savepointsHoldExactlyTheirInputAndOutliveTheirJobs() {
        for (SimulatedJob job : List.of(SimulatedJob.SAVED_LEDGER, SimulatedJob.SAVED_ALARMS)) {
            Campaign campaign = Campaign.run(job, 1, 16, CORES, _ -> {});

            assertThat(campaign.failures())
                    .extracting(failed -> job + " seed " + failed.seed() + ": " + failed.failure())
                    .isEmpty();
            assertThat(campaign.coverage().count(SaveSituation.RESTORED_FROM_THE_STORM))
                    .isPositive();
            assertThat(campaign.coverage().count(SaveSituation.MOVE_WHILE_COPYING))
                    .isPositive();
        }
    }

    @Test
    void aJobThatIsStoppedAtASavepointLeavesItsHeirNothingToRepeat() {
        for (SimulatedJob job : List.of(SimulatedJob.STOPPED_LEDGER, SimulatedJob.STOPPED_ALARMS)) {
            // Only one seed in forty moves a stopped job of several stages.
            Campaign campaign = Campaign.run(job, 1, job == SimulatedJob.STOPPED_ALARMS ? 240 : 64, CORES, _ -> {});

            assertThat(campaign.failures())
                    .extracting(failed -> job + " seed " + failed.seed() + ": " + failed.failure())
                    .isEmpty();
            assertThat(List.of(
                            SaveSituation.STOP_UNDONE,
                            SaveSituation.STOPPED_IN_THE_STORM,
                            SaveSituation.MOVE_WHILE_STOPPED))
                    .allMatch(situation -> campaign.coverage().count(situation) > 0);
        }
    }

    @Test
    void noTimerSeesTheTimeGoBackOnClocksThatKeepDoingSo() {
        Campaign campaign = Campaign.run(SimulatedJob.JITTERY_ALARMS, 1, 50, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    @Test
    void aRestoredWorkingSetHoldsEveryCommittedWrite() {
        Campaign campaign = Campaign.run(SimulatedJob.WORKING_SETS, 1, 50, CORES, _ -> {});

        assertThat(campaign.failures())
                .extracting(failed -> "seed " + failed.seed() + ": " + failed.failure())
                .isEmpty();
    }

    /** So that a trap cannot lose its counter unnoticed. */
    private static List<String> countersOfTheTraps() throws IOException {
        List<String> counters = Files.readAllLines(Path.of("README.md")).stream()
                .dropWhile(line -> !line.equals("| trap | counters |"))
                .skip(2)
                .takeWhile(line -> line.startsWith("|"))
                .flatMap(row -> Stream.of(row.split("\\|", -1)[2].split(",", -1)))
                .map(counter -> counter.replace("`", "").strip())
                .toList();
        assertThat(counters).as("the table of traps").isNotEmpty();
        return counters;
    }

    @Test
    void aSeedReplaysExactlyAndNoOtherRunsLikeIt() {
        long fingerprint = new LedgerSimulation(7).run().fingerprint();

        assertThat(new LedgerSimulation(7).run().fingerprint()).isEqualTo(fingerprint);
        assertThat(new LedgerSimulation(8).run().fingerprint()).isNotEqualTo(fingerprint);
    }

    /** Identity hashes and the order of {@code Set.of} differ between JVMs, so a leak of either shows only here. */
    @Test
    void seedsReplayExactlyInAnotherJvm() throws Exception {
        long fingerprint =
                Campaign.run(SimulatedJob.LEDGER, 1, 50, CORES, _ -> {}).fingerprint();

        assertThat(simulateInNewJvm("--seeds=50", "--threads=1")).contains("fingerprint %016x".formatted(fingerprint));
    }

    @Test
    void tracingASeedDoesNotChangeIt() throws Exception {
        long fingerprint = new LedgerSimulation(3).run().fingerprint();

        assertThat(simulateInNewJvm("--seed=3", "--trace"))
                .containsPattern("\\d\\.\\d{6} c\\d +INFO ")
                .contains("fingerprint %016x".formatted(fingerprint));
    }

    private static String simulateInNewJvm(String option, String otherOption) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String classpath = System.getProperty("java.class.path");
        List<String> command = new ArrayList<>(List.of(java));
        command.addAll(Continuations.JVM_OPTIONS);
        command.addAll(List.of("-cp", classpath, Main.class.getName(), "simulate", option, otherOption));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
