package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LateEnds;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedTails;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The rest of a {@link TailCheck}, for the partitions that were silent or still lacked results when their term ended. Each is fenced and
 * asked once it has all that the journal holds. The term's successors publish nothing there until it has shown no loss, or that has been accepted.
 */
final class DeferredTailChecks {
    private enum Phase {
        UNASKED,
        ASKED,
        /** Its last answer was that it does not exist, or may not be read. */
        REFUSING,
        /** It has nothing too much, which has yet to be logged. */
        SOUND
    }

    private static final class Check {
        final SequenceEnd end;
        Phase phase = Phase.UNASKED;
        long askedNanos;

        Check(SequenceEnd end) {
            this.end = end;
        }
    }

    private final LeaderContext context;
    private final Admission admission;
    private final ExcessSearches searches;
    private final JournaledEnds ends;
    private final Map<Partition, Check> checks = new LinkedHashMap<>();

    DeferredTailChecks(LeaderContext context, Admission admission, ExcessSearches searches) {
        this.context = context;
        this.admission = admission;
        this.searches = searches;
        this.ends = new JournaledEnds(
                admission.producerId(), context.state().layout().outputs());
    }

    void onCommit(Commit commit) {
        ends.onCommit(commit);
    }

    /** All commits must have been read. */
    void require(PartitionSet partitions) {
        ends.within(partitions).forEach(end -> checks.putIfAbsent(end.partition(), new Check(end)));
    }

    PartitionSet unchecked() {
        return PartitionSet.of(checks.keySet().stream());
    }

    /** An output that holds results back for longer than a search should take. */
    Optional<Partition> findAwaited() {
        return checks.values().stream()
                .filter(check -> (check.phase == Phase.ASKED || check.phase == Phase.REFUSING) && hasWaited(check, 1))
                .map(check -> check.end.partition())
                .findFirst();
    }

    Optional<Problem> problem() {
        Partition journal = context.journal(admission.journal());
        return findAwaited()
                .map(output -> KafkaProblem.JOURNAL_TAIL_UNCHECKED
                        .of(journal, TailCheck.describeWait(output, journal))
                        .withRemedy(Problem.ACCEPT_LOSS));
    }

    /** Is called at every tick once the term has ended. */
    void askAllBut(PartitionSet unpublished) {
        logSound();
        boolean isAccepted = context.state().tails().isAccepted(admission.term());
        giveUp(check ->
                isAccepted || (check.phase == Phase.REFUSING && hasWaited(check, TailCheck.TIMEOUTS_FOR_A_REFUSAL)));
        for (Check check : List.copyOf(checks.values())) {
            if (check.phase == Phase.UNASKED && !unpublished.contains(check.end.partition())) {
                check.phase = Phase.ASKED;
                check.askedNanos = context.nanos();
                ask(check, false, new Backoff(context.ports().loop()));
            }
        }
    }

    /** The search that goes with a fence reads no records, and a partition that was silent may have forgotten the producer since. */
    private void ask(Check check, boolean fences, Backoff backoff) {
        BooleanSupplier isWanted = () -> checks.containsKey(check.end.partition());
        Consumer<Result<Integer>> then = result -> {
            switch (result) {
                case Result<Integer> _ when !isWanted.getAsBoolean() -> {}
                case Result.Ok<Integer>(Integer excess) when excess == 0 && !fences -> ask(check, true, backoff);
                case Result.Ok<Integer>(Integer excess) -> onAnswer(check, excess);
                case Result.Failed<Integer> failed -> {
                    check.phase = failed.fault() == Result.Fault.REFUSED ? Phase.REFUSING : Phase.ASKED;
                    backoff.retry(failed.detail(), () -> ask(check, fences, backoff));
                }
            }
        };
        if (fences) {
            searches.addWithFence(check.end, isWanted, then);
        } else {
            searches.add(check.end, true, isWanted, then);
        }
    }

    private void onAnswer(Check check, int excess) {
        if (excess == 0) {
            check.phase = Phase.SOUND;
            return;
        }
        String evidence = check.end.partition() + " has " + excess + " of their records";
        context.decisions()
                .decide(new ControlEvent.CommitsLost(new LoggedTails.LostCommits(
                        admission.term(), admission.info().id(), evidence)));
        checks.remove(check.end.partition());
    }

    /** They are asked again until no batch can still arrive. One record lists all that answered in a tick, as after a broker's return. */
    private void logSound() {
        List<LoggedTails.Unchecked> sound = leave(check -> check.phase == Phase.SOUND, true);
        if (!sound.isEmpty() && context.state().tails().hasRoomForLate(sound.size())) {
            context.decisions()
                    .decide(new ControlEvent.TailsLeft(
                            List.of(), List.of(), List.of(), List.of(), LateEnds.pack(sound), List.of()));
            checks.values().removeIf(check -> check.phase == Phase.SOUND);
        }
    }

    /** Their holds end, and a loss that they show later is only reported. One that this leader has not asked may have shown the accepted loss. */
    private void giveUp(Predicate<Check> which) {
        List<LoggedTails.Unchecked> left = leave(which.and(check -> check.phase != Phase.UNASKED), false).stream()
                .limit(context.state().tails().roomForUnchecked())
                .toList();
        if (!left.isEmpty()) {
            context.decisions().decide(new ControlEvent.TailsLeft(List.of(), left));
        }
        checks.values().removeIf(which);
    }

    private List<LoggedTails.Unchecked> leave(Predicate<Check> which, boolean haveAnswered) {
        long nowMillis = context.ports().log().nowMillis();
        return checks.values().stream()
                .filter(which)
                .map(check -> new LoggedTails.Unchecked(
                        admission.term(), admission.info().id(), check.end, nowMillis, haveAnswered))
                .toList();
    }

    private boolean hasWaited(Check check, int timeouts) {
        return context.nanos() - check.askedNanos
                > timeouts * context.settings().failureTimeout().toNanos();
    }
}
