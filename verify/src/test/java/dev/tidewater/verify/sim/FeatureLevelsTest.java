package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.FeatureStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tidewater itself is upgraded under a running job. The older build supports level 1 only, unless a test takes its level. */
class FeatureLevelsTest extends StagedJob {
    private static final FeatureLevels OLDER = new FeatureLevels(1, 1);
    private static final FeatureLevels NEWER = FeatureLevels.OF_THIS_BUILD;

    // The format versions at level 0, which are the only ones that f82a90be reads.
    private static final int CONTROL_FORMAT = 7;
    private static final int JOURNAL_FORMAT = 5;

    private final List<Integer> controlFormats = new ArrayList<>();
    private final List<Integer> commitFormats = new ArrayList<>();

    @BeforeEach
    void watchTheFormats() {
        cluster.installTidewater(_ -> NEWER);
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(Cluster.TOPICS.control())
                    && ControlRecord.FORMAT.decode(entry.value()) instanceof ControlRecord.Batch batch
                    && !batch.events().isEmpty()) {
                controlFormats.add((int) entry.value()[0]);
            } else if (partition.topic().equals(Cluster.TOPICS.journal())
                    && JournalRecord.FORMAT.decode(entry.value()) instanceof JournalRecord.Commit) {
                commitFormats.add((int) entry.value()[0]);
            }
        });
    }

    @Test
    void aNewJobStartsAtTheLatestLevelAndNoRecordOfItIsInAnOlderFormat() {
        startAndServeEveryKey();
        world.timeline().runFor(90 * SECONDS);

        assertThat(features().level()).isEqualTo(4);
        assertThat(features().waiting()).isEmpty();
        assertThat(controlFormats).containsOnly(CONTROL_FORMAT + 4);
        assertThat(commitFormats).containsOnly(JOURNAL_FORMAT + 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aPinnedJobKeepsTheOlderFormatsUntilAnOperatorRaisesIt(int level) {
        cluster.pinFeatureLevel(level);
        startAndServeEveryKey();
        assertThat(raise(Optional.empty(), false).kind()).isEqualTo(RemedyAnswer.Kind.UNCONFIRMED);
        world.timeline().runFor(90 * SECONDS);

        assertThat(features().waiting().orElseThrow()).contains("--feature-level " + level, "raise-feature-level");
        assertThat(controlFormats).containsOnly(CONTROL_FORMAT + level);
        assertThat(commitFormats).containsOnly(JOURNAL_FORMAT + level);

        List<?> terms = terms();
        assertThat(raise(Optional.empty(), true).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        awaitLatestLevel();
        commitFormats.clear();
        serveEveryKey();

        assertThat(commitFormats).containsOnly(JOURNAL_FORMAT + 4);
        assertThat(terms()).isEqualTo(terms);
    }

    @ParameterizedTest
    @CsvSource({"1, level 1", "2, levels 1 to 2", "3, levels 1 to 3"})
    void theLevelRisesByItselfOnlyOnceTheLastWorkerIsReplaced(int level, String supported) {
        cluster.installTidewater(_ -> new FeatureLevels(1, level));
        startAndServeEveryKey();
        cluster.installTidewater(_ -> NEWER);
        Machine last = cluster.workers().getLast();
        cluster.machines().stream().filter(machine -> !machine.equals(last)).forEach(this::restart);
        world.timeline().runFor(60 * SECONDS);

        assertThat(features().level()).isEqualTo(level);
        assertThat(features().waiting().orElseThrow())
                .contains("worker " + last + " supports only feature " + supported);
        assertThat(raise(Optional.empty(), true).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);

        restart(last);
        awaitLatestLevel();
        serveEveryKey();
    }

    @Test
    void aStandbyHoldsTheLevelWhileItIsOlderOrPinnedOrSilent() {
        cluster.pinFeatureLevel(1);
        startAndServeEveryKey();
        cluster.unpinFeatureLevel();
        Machine standby = cluster.controllers().getLast();
        standby.kill();
        restart(cluster.controllers().getFirst());
        assertHeld(standby.address(0) + " does not answer");

        cluster.installTidewater(_ -> OLDER);
        restart(standby);
        assertHeld(standby.address(0) + " supports only feature level 1");
        assertThat(raise(Optional.empty(), true).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);

        cluster.installTidewater(_ -> NEWER);
        cluster.pinFeatureLevel(1);
        restart(standby);
        assertHeld(standby.address(0) + " has --feature-level 1");

        cluster.unpinFeatureLevel();
        restart(standby);
        awaitLatestLevel();
    }

    @Test
    void anOlderWorkerIsRefusedWithTheLevelThatItLacks() {
        startAndServeEveryKey();
        List<String> lastWords = new ArrayList<>();
        cluster.deploy(() -> new Cluster.Build(cluster.job(), "", lastWords::add), (_, _) -> {});
        cluster.installTidewater(_ -> OLDER);

        cluster.addWorker("older");
        await("the refusal", () -> !lastWords.isEmpty());

        assertThat(lastWords.getFirst()).contains("supports feature level 1, but the job is at level 4");
        await(
                "the status to say so",
                () -> operator.status().orElseThrow().problems().toString().contains("older was refused"));
        serveEveryKey();
    }

    @Test
    void anOlderControllerDoesNotLeadEvenIfNoOtherIsLeft() {
        startAndServeEveryKey();
        cluster.controllers().forEach(Machine::kill);
        world.timeline().runFor(10 * SECONDS);
        List<Long> written = new ArrayList<>();
        cluster.kafka().observe((partition, offset, _) -> {
            if (partition.topic().equals(Cluster.TOPICS.control())) {
                written.add(offset);
            }
        });

        cluster.installTidewater(_ -> OLDER);
        cluster.controllers().forEach(cluster::boot);
        world.timeline().runFor(30 * SECONDS);
        List<Result<?>> answers = new ArrayList<>();
        operator.client().status(answers::add);
        world.timeline().runFor(30 * SECONDS);

        assertThat(written).isEmpty();
        assertThat(answers.toString()).contains("supports feature level 1, but the job is at level 4");
    }

    @Test
    void aPinnedLeaderFinishesTheRaiseThatItsPredecessorBegan() {
        cluster.pinFeatureLevel(1);
        startAndServeEveryKey();

        operator.client().remedy(new Remedy.RaiseFeatureLevel(Optional.of(4)), true, _ -> {
            cluster.controllers().forEach(Machine::kill);
            cluster.controllers().forEach(cluster::boot);
        });
        awaitLatestLevel();
        serveEveryKey();

        assertThat(commitFormats).endsWith(JOURNAL_FORMAT + 4);
    }

    /** In the middle of a move, the store gets no copy of the control state until workers have ended that move. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobAtLevelZeroIsRaisedBeforeItProcessesThoughItStoppedInAMove(boolean workersKeepTheirIds) {
        cluster.installTidewater(_ -> new FeatureLevels(0, 0));
        startAndServeEveryKey();
        operator.client().save("", _ -> {});
        operator.client()
                .command(new Command.Rescale(1), _ -> cluster.machines().forEach(Machine::kill));
        await("the stop", () -> cluster.machines().stream().noneMatch(Machine::alive));
        world.timeline().runFor(SECONDS);
        commitFormats.clear();

        cluster.installTidewater(_ -> NEWER);
        cluster.pinFeatureLevel(1);
        cluster.controllers().forEach(cluster::boot);
        if (workersKeepTheirIds) {
            cluster.workers().forEach(cluster::boot);
        } else {
            cluster.addWorker("newer");
        }
        serveEveryKey();

        assertThat(features().level()).isOne();
        assertThat(commitFormats).containsOnly(JOURNAL_FORMAT + 1);
    }

    @Test
    void aLevelIsNeitherLoweredNorRaisedBeyondTheBuild() {
        startAndServeEveryKey();

        assertThat(raise(Optional.of(0), true).text()).contains("never lowered");
        assertThat(raise(Optional.of(5), true).text()).contains("supports only feature levels 1 to 4");
        world.timeline().runFor(10 * SECONDS);
        assertThat(features().level()).isEqualTo(4);
    }

    private void assertHeld(String why) {
        world.timeline().runFor(60 * SECONDS);
        assertThat(features().level()).isOne();
        assertThat(features().waiting().orElseThrow()).contains(why);
    }

    private void awaitLatestLevel() {
        await(
                "level 4",
                () -> operator.status()
                        .flatMap(job -> job.features())
                        .filter(it -> it.level() == 4 && it.waiting().isEmpty())
                        .isPresent());
        world.timeline().runFor(SECONDS);
    }

    private void restart(Machine machine) {
        machine.kill();
        cluster.boot(machine);
        world.timeline().runFor(5 * SECONDS);
    }

    private RemedyAnswer raise(Optional<Integer> level, boolean confirmed) {
        List<Result<RemedyAnswer>> answers = new ArrayList<>();
        operator.client().remedy(new Remedy.RaiseFeatureLevel(level), confirmed, answers::add);
        await("the answer", () -> !answers.isEmpty());
        return ((Result.Ok<RemedyAnswer>) answers.getFirst()).value();
    }

    private List<?> terms() {
        return operator.status().orElseThrow().workers().stream()
                .map(worker -> worker.term())
                .toList();
    }

    private FeatureStatus features() {
        return operator.status().orElseThrow().features().orElseThrow();
    }
}
