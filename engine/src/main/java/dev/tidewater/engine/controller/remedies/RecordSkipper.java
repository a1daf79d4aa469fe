package dev.tidewater.engine.controller.remedies;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedRemedies;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.StuckWorkers;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Handles {@link Remedy.SkipRecord}. The skip stands, and so reaches every later owner together with its range, until a commit
 * that counts has gone past the record.
 */
final class RecordSkipper {
    private final LeaderContext context;
    private final Sites sites;
    private final Inquiries inquiries;
    private final HeartbeatTracker heartbeats;
    private final StuckWorkers stuck;

    RecordSkipper(LeaderContext context, HeartbeatTracker heartbeats, StuckWorkers stuck) {
        this.context = context;
        this.sites = new Sites(context.state(), heartbeats);
        this.inquiries = new Inquiries(context, heartbeats);
        this.heartbeats = heartbeats;
        this.stuck = stuck;
    }

    void assess(Remedy.SkipRecord skip, PendingAssessment then) {
        Optional<String> refusal = refusal(skip);
        if (refusal.isPresent()) {
            then.accept(new Assessment.Refused(refusal.get()));
            return;
        }
        if (!skip.allLate()) {
            then.accept(assess(skip, consequence(skip), () -> {}));
            return;
        }
        Optional<String> deadLetters = deadLetterTopic(skip.site());
        if (deadLetters.isPresent()) {
            String others = " Every other late record that the stage refuses goes to topic " + deadLetters.get() + ".";
            then.accept(assess(skip, consequence(skip) + others, () -> {}));
            return;
        }
        int stage =
                context.state().layout().stageOf(sites.partitionOf(skip.site()).orElseThrow());
        JobTopology.Input input = context.state().layout().inputs().get(stage);
        String more =
                " It also drops every other record that " + input.topic() + " holds by now, if stage " + input.stage()
                        + " refuses it and it is behind the watermark. A record that a remedy has repeated was counted the first time;"
                        + " any other is lost.";
        context.ports()
                .log()
                .estimateEnds(
                        input.topic(),
                        input.usedPartitions(),
                        then.guarding(result -> then.accept(
                                switch (result) {
                                    case Result.Ok<List<Position>>(List<Position> ends) ->
                                        assess(skip, consequence(skip) + more, () -> dropLateBefore(stage, ends));
                                    case Result.Failed<List<Position>> failed ->
                                        new Assessment.Refused(
                                                "cannot find where " + input.topic() + " ends: " + failed.detail());
                                })));
    }

    private Assessment assess(Remedy.SkipRecord skip, String consequence, Runnable decide) {
        return refusal(skip)
                .<Assessment>map(Assessment.Refused::new)
                .orElseGet(() -> new Assessment.Possible(consequence, decide));
    }

    private void dropLateBefore(int stage, List<Position> ends) {
        List<InputState.Position> positions = IntStream.range(0, ends.size())
                .mapToObj(
                        index -> new InputState.Position(index, ends.get(index).offset()))
                .toList();
        InputState input = context.state().layout().inputs().get(stage).state();
        context.decisions().decide(new ControlEvent.InputChanged(stage, input.withLateEnds(positions)));
    }

    boolean isSpent(long nonce, Remedy.SkipRecord skip) {
        if (sites.partitionOf(skip.site()).isEmpty()) {
            // A change of the graph has dropped its stage.
            return true;
        }
        if (context.state().plan().number() == 0) {
            // It is from a savepoint, and no range has begun.
            return false;
        }
        return skip.site().isTimer()
                ? sites.epochStatesAt(skip.site())
                        .flatMap(epochState -> heartbeats.reportOf(epochState.owner()).stream())
                        .anyMatch(report -> report.skippedTimers().contains(nonce))
                : sites.isPassed(skip.site());
    }

    private Optional<String> refusal(Remedy.SkipRecord skip) {
        CallSite site = skip.site();
        if (sites.partitionOf(site).isEmpty()) {
            return Optional.of("the job has no stage " + site.stage() + " that reads " + site.partition());
        }
        if (site.isView()) {
            return Optional.of(site + " holds up no record, so there is nothing to skip");
        }
        if (skip.allLate()
                && (site.isTimer() || context.topics().useOf(site.partition().topic()) != TopicUse.BETWEEN_STAGES)) {
            return Optional.of("--all-late is only for a record of a topic between stages");
        }
        if (skip.deadLetter() && deadLetterTopic(site).isEmpty()) {
            return Optional.of(
                    "stage " + site.stage() + " has no dead-letter topic, so the record can only be dropped");
        }
        if (!site.isTimer() && sites.isPassed(site)) {
            return Optional.of("the job has already gone past " + site);
        }
        if (!skip.force() && inquiries.needsTime(site)) {
            return Optional.of(
                    "a range has gone by the time of " + site + ", so the others must read it too. Upgrade to code"
                            + " that is mended, or run '" + site.retryCommand()
                            + "'. With --force they go on without it, and may differ on which events are late");
        }
        List<CallSite> blockers = sites.epochStatesAt(site)
                .flatMap(epochState -> heartbeats.statusOf(epochState).flatMap(RangeStatus::blockedOn).stream())
                .toList();
        boolean hasHung = context.state().hungCalls().stream()
                .anyMatch(call -> !call.lifted() && call.site().equals(site));
        if (hasHung || blockers.contains(site) || stuck.sites().anyMatch(site::equals)) {
            return Optional.empty();
        }
        LoggedRemedies orders = context.state().remedies();
        if (site.isTimer() && orders.hasSkipped(site) && !orders.isSkipping(site)) {
            return Optional.of(site + " has been skipped already, and no range is blocked on it now");
        }
        if (skip.force()) {
            return Optional.empty();
        }
        return Optional.of("no range is blocked on " + site
                + (blockers.isEmpty() ? "" : ", but one is on " + blockers.getFirst())
                + ". If it kills every worker that runs it, so that none can say so, add --force");
    }

    private String consequence(Remedy.SkipRecord skip) {
        CallSite site = skip.site();
        return "The job's code is not run for " + site + ", so whatever it would have written or emitted is lost. "
                + (site.isTimer()
                        ? "If the timer releases several records that an operator has held back, they are run one by one, and only the first that fails is given up. "
                        : "")
                + (skip.deadLetter()
                        ? "It goes to topic " + deadLetterTopic(site).orElseThrow() + "."
                        : "It is dropped, and no copy is kept.")
                + (skip.force() && inquiries.isOpen(site)
                        ? " If a range has gone by its time, the others may differ from it on which events are late."
                        : "")
                + " All state is kept.";
    }

    private Optional<String> deadLetterTopic(CallSite site) {
        return context.job().stages().stream()
                .filter(stage -> stage.name().equals(site.stage()))
                .findFirst()
                .map(Stage::deadLetterTopic);
    }
}
