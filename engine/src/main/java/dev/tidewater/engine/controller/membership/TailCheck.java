package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LateEnds;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedTails;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.Receipts;
import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Looks for signs that a fenced term's journal has lost its last commits, whose results a successor would publish again. A tail
 * is lost only with a leader, so it asks nothing unless there was an election after the last commit. It then asks every partition in the term's
 * scope how far its producer got. Those that stay silent are left to the {@link DeferredTailChecks}.
 *
 * <p>A lost commit's results may not have arrived yet. With unclean elections off, a partition loses its tail only after it has had no
 * leader, which takes a leader epoch of its own. So after two or more, it first waits for the {@link LastBatches}. After any
 * election there is a second round, once the finisher is done, in which each output's leader is first made to refuse the term's
 * producer. Another leader would not know of that, so the outputs are then asked again until nothing can still arrive.
 */
final class TailCheck {
    private static final int TIMEOUTS_OF_PATIENCE = 2;

    /** After a power cut, a broker may not know an output at first. One that is gone for good can show nothing. */
    static final int TIMEOUTS_FOR_A_REFUSAL = 40;

    private final LeaderContext context;
    private final Admission admission;
    private final ExcessSearches searches;
    private final ScopeFinder scopes;
    private final Runnable onDone;
    private final JournaledEnds ends;
    private final Set<Partition> refusing = new HashSet<>();
    private final Map<Partition, SequenceEnd> unanswered = new LinkedHashMap<>();
    private final List<SequenceEnd> answered = new ArrayList<>();
    private final Receipts receipts = new Receipts();
    private final Map<String, Long> excess = new TreeMap<>();
    private Optional<LastBatches> lastBatches = Optional.empty();
    private boolean commitsAreMissing;
    private boolean afterAnElection;
    private int timeoutsWaited;
    private boolean published;
    private boolean isSecondRound;
    private boolean done;
    private long doneMillis;

    /** When it last got an answer, or began a round. Empty before the first. */
    private OptionalLong heardNanos = OptionalLong.empty();

    TailCheck(
            LeaderContext context, Admission admission, ExcessSearches searches, ScopeFinder scopes, Runnable onDone) {
        this.searches = searches;
        this.scopes = scopes;
        this.context = context;
        this.admission = admission;
        this.onDone = onDone;
        this.ends = new JournaledEnds(
                admission.producerId(), context.state().layout().outputs());
    }

    /** Takes each commit that counted, from one that restates on. */
    void onCommit(JournalRecord.Commit commit) {
        if (commit.restatement().isPresent()) {
            receipts.clear();
        }
        commit.receipts().forEach(receipts::add);
        ends.onCommit(commit);
    }

    /** The journal itself, or what the term had reported, shows the loss. */
    void onCommitsMissing() {
        commitsAreMissing = true;
    }

    /**
     * @param elections how many leader epochs of the journal have begun since the term's last commit
     * @param isWorkerGone whether its process is already known to have ended
     */
    void start(int elections, boolean isWorkerGone, LastBatches.Fences fences) {
        ControlState state = context.state();
        afterAnElection = elections != 0;
        boolean isSettled = state.tails().isAccepted(admission.term())
                || state.tails().awaitsAcceptance(admission.term())
                || state.epochStatesOf(admission.term()).allMatch(EpochState::isClosed);
        commitsAreMissing &= !isSettled;
        Consumer<PartitionSet> begin = scope -> beginWithin(scope, elections > 1 && !isWorkerGone, fences);
        PartitionSet logged = state.outputs().scopes().of(admission.term(), state.layout());
        // With no election, the leader that took the last commit also took the fence, so nothing between them can be
        // lost.
        if (isSettled || (!afterAnElection && !commitsAreMissing)) {
            begin.accept(PartitionSet.NONE);
        } else if (logged.covers(ends.partitions())) {
            begin.accept(logged);
        } else {
            scopes.find(admission.term(), begin);
        }
    }

    private void beginWithin(PartitionSet scope, boolean batchesMayArrive, LastBatches.Fences fences) {
        ends.within(scope).forEach(end -> unanswered.put(end.partition(), end));
        if (unanswered.isEmpty()) {
            conclude();
        } else if (batchesMayArrive && !commitsAreMissing) {
            lastBatches = Optional.of(LastBatches.await(context, admission, fences, this::askAll));
        } else {
            askAll();
        }
    }

    /** Whether the first round is over. It is to be asked only before {@link #onPublished}. */
    boolean hasHeardTheOutputs() {
        return done;
    }

    /** Takes some partitions out of the second round. Returns those of them that somebody else must then put through it. */
    PartitionSet putOff(PartitionSet unpublished) {
        if (!mayShowALossYet() || context.state().tails().isAccepted(admission.term())) {
            return PartitionSet.NONE;
        }
        PartitionSet later =
                PartitionSet.of(answered.stream().map(SequenceEnd::partition)).intersect(unpublished);
        answered.removeIf(end -> later.contains(end.partition()));
        return later;
    }

    /** Whether it waits only for outputs that have long been silent, and has found no loss in the others. */
    boolean isHeldUp() {
        return !done
                && mayShowALossYet()
                && heardNanos.isPresent()
                && context.nanos() - heardNanos.getAsLong()
                        > context.settings().failureTimeout().toNanos()
                && !context.state().tails().isAccepted(admission.term());
    }

    /** Ends the round without those that have not answered. Somebody else must ask them, and hold their new results until then. */
    void putOffTheSilent(Consumer<PartitionSet> other) {
        other.accept(PartitionSet.of(unanswered.keySet().stream()));
        unanswered.clear();
        conclude();
    }

    /** The outputs have all that the journal holds, but for those that have been put off. */
    void onPublished() {
        published = true;
        fenceIfDue();
    }

    void onJoin(Message.Join join) {
        lastBatches.ifPresent(wait -> wait.onJoin(join));
    }

    void onDisconnect(Address peer) {
        lastBatches.ifPresent(wait -> wait.onDisconnect(peer));
    }

    /** How it holds up the failover, if it does. */
    Optional<Problem> problem() {
        Partition journal = context.journal(admission.journal());
        return lastBatches
                .flatMap(LastBatches::problem)
                .or(() -> describeWait(journal)
                        .map(why -> KafkaProblem.JOURNAL_TAIL_UNCHECKED
                                .of(journal, why)
                                .withRemedy(Problem.ACCEPT_LOSS)));
    }

    private Optional<String> describeWait(Partition journal) {
        long waitedMillis = context.ports().log().nowMillis() - doneMillis;
        if (awaitsRoom()
                && waitedMillis
                        > TIMEOUTS_OF_PATIENCE
                                * context.settings().failureTimeout().toMillis()) {
            String until = context.state().layout().has(Feature.FILED_ENDS)
                    ? "the store has taken what it watches"
                    : "those of earlier failovers are too old to arrive";
            return Optional.of(
                    "has no room to watch more outputs for the late results of failed workers. It goes on by itself once "
                            + until
                            + ". To risk repeated results that are not reported instead, run 'tidewater accept-loss'");
        }
        return findAwaited().map(output -> describeWait(output, journal));
    }

    static String describeWait(Partition output, Partition journal) {
        return "waits for " + output + " to tell whether " + journal
                + " lost commits when its leader changed. It goes on by itself once the outputs answer."
                + " To risk repeated results instead, run 'tidewater accept-loss'";
    }

    private void fenceIfDue() {
        if (!done
                || !published
                || isSecondRound
                || !mayShowALossYet()
                || answered.isEmpty()
                || context.state().tails().isAccepted(admission.term())) {
            return;
        }
        isSecondRound = true;
        done = false;
        // Any that are left have been refusing for long enough.
        timeoutsWaited = unanswered.isEmpty() ? 0 : timeoutsWaited;
        answered.forEach(end -> unanswered.put(end.partition(), end));
        answered.clear();
        askAll();
    }

    /** Tells whether the round that is under way now has ended. */
    private BooleanSupplier roundIsOver() {
        boolean wasSecondRound = isSecondRound;
        return () -> done || isSecondRound != wasSecondRound;
    }

    private void askAll() {
        BooleanSupplier isOver = roundIsOver();
        heardNanos = OptionalLong.of(context.nanos());
        awaitAnswers(isOver);
        List.copyOf(unanswered.values())
                .forEach(end -> ask(end, isOver, new Backoff(context.ports().loop())));
    }

    /** An output that holds up the failover for longer than a search should take. */
    Optional<Partition> findAwaited() {
        return done || timeoutsWaited < TIMEOUTS_OF_PATIENCE
                ? Optional.empty()
                : unanswered.keySet().stream().findFirst();
    }

    boolean letsTheTermEnd() {
        return done && !context.state().tails().awaitsAcceptance(admission.term()) && !awaitsRoom();
    }

    /** Logs what is to be watched once the term has ended. */
    void handOver() {
        LoggedTails tails = context.state().tails();
        List<Receipt> unwatched = receipts.all().stream()
                .filter(receipt -> !tails.isWatched(receipt))
                .toList();
        long lateSinceMillis = mayShowALossYet() ? doneMillis : 0;
        List<LoggedTails.Unchecked> unchecked = unanswered.values().stream()
                .limit(tails.roomForUnchecked())
                .map(end -> leave(end, lateSinceMillis, false))
                .toList();
        List<LateEnds> late = mayShowALossYet() && tails.hasRoomForLate(answered.size())
                ? LateEnds.pack(answered.stream()
                        .map(end -> leave(end, lateSinceMillis, true))
                        .toList())
                : List.of();
        if (!unwatched.isEmpty() || !unchecked.isEmpty() || !late.isEmpty()) {
            context.decisions()
                    .decide(new ControlEvent.TailsLeft(unwatched, unchecked, List.of(), List.of(), late, List.of()));
        }
    }

    private boolean mayShowALossYet() {
        return afterAnElection && !commitsAreMissing && excess.isEmpty();
    }

    /** What the control log does not hold, the next leader would not ask again. */
    private boolean awaitsRoom() {
        LoggedTails tails = context.state().tails();
        return done
                && mayShowALossYet()
                && !tails.hasRoomForLate(answered.size())
                && !tails.isAccepted(admission.term());
    }

    private LoggedTails.Unchecked leave(SequenceEnd end, long lateSinceMillis, boolean hasAnswered) {
        return new LoggedTails.Unchecked(admission.term(), admission.info().id(), end, lateSinceMillis, hasAnswered);
    }

    private void awaitAnswers(BooleanSupplier isOver) {
        context.ports().loop().schedule(context.settings().failureTimeout(), () -> {
            if (isOver.getAsBoolean()) {
                return;
            }
            if (++timeoutsWaited >= TIMEOUTS_OF_PATIENCE && canDoWithoutTheRest()) {
                conclude();
            } else {
                awaitAnswers(isOver);
            }
        });
    }

    private boolean canDoWithoutTheRest() {
        return !afterAnElection
                || context.state().tails().isAccepted(admission.term())
                || (timeoutsWaited >= TIMEOUTS_FOR_A_REFUSAL && refusing.containsAll(unanswered.keySet()));
    }

    private void ask(SequenceEnd end, BooleanSupplier isOver, Backoff backoff) {
        Consumer<Result<Integer>> then = result -> {
            switch (result) {
                case Result<Integer> _ when isOver.getAsBoolean() -> {}
                case Result.Ok<Integer>(Integer records) -> onAnswer(end, records);
                case Result.Failed<Integer> failed -> {
                    if (failed.fault() == Result.Fault.REFUSED) {
                        refusing.add(end.partition());
                    } else {
                        refusing.remove(end.partition());
                    }
                    backoff.retry(failed.detail(), () -> ask(end, isOver, backoff));
                }
            }
        };
        if (isSecondRound) {
            searches.addWithFence(end, () -> !isOver.getAsBoolean(), then);
        } else {
            searches.add(end, afterAnElection, () -> !isOver.getAsBoolean(), then);
        }
    }

    private void onAnswer(SequenceEnd end, int records) {
        Partition partition = end.partition();
        unanswered.remove(partition);
        answered.add(end);
        heardNanos = OptionalLong.of(context.nanos());
        if (records > 0) {
            excess.merge(partition.topic(), (long) records, Long::sum);
        }
        if (unanswered.isEmpty()) {
            conclude();
        }
    }

    private void conclude() {
        if (done) {
            return;
        }
        done = true;
        doneMillis = context.ports().log().nowMillis();
        if (commitsAreMissing || !excess.isEmpty()) {
            String evidence = excess.isEmpty()
                    ? "it lacks commits that are known to have counted"
                    : excess.entrySet().stream()
                            .map(topic -> topic.getKey() + " has " + topic.getValue() + " of their records")
                            .collect(Collectors.joining(" and "));
            context.decisions()
                    .decide(new ControlEvent.CommitsLost(new LoggedTails.LostCommits(
                            admission.term(), admission.info().id(), evidence)));
        }
        fenceIfDue();
        onDone.run();
    }
}
