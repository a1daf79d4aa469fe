package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedOutputs;
import dev.tidewater.engine.controller.log.UnfinishedTerm;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.OutputRecovery;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.journal.output.RecoveredHolds;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Lifetime;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Publishes what a fenced term had not, and logs how far it has come. It may outlive the term; see {@link UnfinishedTerms}. */
final class OutputFinisher {
    private final LeaderContext context;
    private final ControlState state;
    private final Admission admission;
    private final Term term;
    private final Partition journal;
    private final OutputRecovery.Budget budget;
    private final Lifetime lifetime;
    private final Ports ports;
    private final Publisher publisher;
    private final RecoveredHolds holds;
    private final DeferredTailChecks tailChecks;
    private final Map<Partition, Backoff> floorSearches = new LinkedHashMap<>();

    private RecoveryPoint from;
    private OutputRecovery recovery;
    private long lastCommit;

    /** The control log knows that the term's commits went this far. */
    private long knownCommit;

    private int resumptionsTaken;
    private boolean hasBegun;

    OutputFinisher(
            LeaderContext context,
            Admission admission,
            RecoveryPoint from,
            OutputRecovery.Budget budget,
            ExcessSearches searches) {
        this.context = context;
        this.state = context.state();
        this.admission = admission;
        this.term = admission.term();
        this.journal = context.journal(admission.journal());
        this.budget = budget;
        this.lifetime = new Lifetime(context.ports());
        this.ports = lifetime.ports();
        this.publisher = Publisher.ofFencedTerm(ports, journal, admission.producerId(), this::whenStillLeading);
        publisher.trustFloorsIf(() -> state.layout().has(Feature.FIRM_FLOORS));
        this.holds = new RecoveredHolds(this::awaitedOf);
        this.tailChecks = new DeferredTailChecks(context.withPorts(ports), admission, searches);
        this.from = from;
        this.recovery = new OutputRecovery(ports, journal, term, from, publisher, holds, budget);
        state.layout().inputs().stream()
                .map(JobTopology.Input::topic)
                .filter(topic -> context.topics().useOf(topic) == TopicUse.EXTERNAL)
                .forEach(publisher::markAsInput);
    }

    /** For a journal that has lost the recovery point. */
    void startAgainFrom(RecoveryPoint point) {
        from = point;
        recovery = new OutputRecovery(ports, journal, term, point, publisher, holds, budget);
    }

    void onCommit(Commit commit) {
        lastCommit = commit.number();
        recovery.onCommit(commit);
        tailChecks.onCommit(commit);
        commit.outputs().forEach(batch -> bringIntoScope(batch.partition()));
    }

    /** @see OutputRecovery#finish */
    void begin(long endOffset, boolean isFirst, Runnable onPublished) {
        hasBegun = true;
        state.outputs().ownedBy(term).forEach(pending -> knownCommit = Math.max(knownCommit, pending.lastCommit()));
        holds.floorless().forEach(this::findFloor);
        recovery.finish(endOffset, isFirst, onPublished);
        if (publisher.backlogBytes() > 0) {
            ports.witness().saw(CoverageMark.OUTPUTS_FINISHED_FOR_DEAD_TERM);
        }
    }

    /** Goes on where an earlier leader's finisher was. */
    void takeOver(UnfinishedTerm unfinished, long endOffset) {
        knownCommit = unfinished.lastCommit();
        recovery.limitTo(unfinished.partitions());
        checkTailLater(unfinished.checksTail() ? unfinished.partitions() : PartitionSet.NONE);
        begin(endOffset, false, this::logProgress);
    }

    void checkTailLater(PartitionSet partitions) {
        tailChecks.require(partitions);
    }

    /** @param resumptions all of the term's so far */
    void tick(List<Resumption> resumptions) {
        if (!hasTaken(resumptions)) {
            context.decisions().whenDurable(() -> resume(resumptions));
        }
        if (hasBegun) {
            logProgress();
            proceedSoon();
        }
    }

    /** Is called when what it holds back for may have been published. */
    void proceedSoon() {
        if (hasBegun && recovery.needsTheJournal()) {
            recovery.proceedSoon();
        }
    }

    /** @param durable all of the term's resumptions so far */
    void resume(List<Resumption> durable) {
        for (; resumptionsTaken < durable.size(); resumptionsTaken++) {
            publisher.resume(durable.get(resumptionsTaken));
        }
    }

    /** None while an operator's answer is on its way to it, so that no doubt is answered twice. */
    List<OutputDoubt> doubts(List<Resumption> resumptions) {
        return hasTaken(resumptions) ? publisher.doubts() : List.of();
    }

    PartitionSet unpublished() {
        return recovery.unpublishedBefore(Long.MAX_VALUE);
    }

    boolean isReleased(Epoch epoch) {
        return holds.isReleased(epoch);
    }

    /** For an open epoch that is about to be logged as closed. */
    void logPending(EpochState open) {
        OutputInheritance.log(
                context,
                new PendingOutputs(
                        open.epoch(),
                        open.range(),
                        term,
                        pendingOf(open.epoch()),
                        recovery.unpublishedRecords(),
                        lastCommit));
    }

    /** Logs all that the term leaves, if it ends in the same turn. Returns whether that is anything. */
    boolean logWhatIsLeft() {
        logProgress();
        state.epochStatesOf(term).filter(epoch -> !epoch.isClosed()).toList().forEach(this::logPending);
        logEvidence();
        List<PendingOutputs> pending = state.outputs().ownedBy(term);
        PartitionSet left = pending.stream().map(PendingOutputs::partitions).reduce(unfinished(), PartitionSet::union);
        if (left.isEmpty()) {
            return false;
        }
        long records =
                pending.stream().mapToLong(PendingOutputs::maxRecords).reduce(recovery.unpublishedRecords(), Math::max);
        context.decisions()
                .decide(new ControlEvent.TermUnfinished(new UnfinishedTerm(
                        admission,
                        from,
                        Math.max(lastCommit, knownCommit),
                        left,
                        records,
                        !tailChecks.unchecked().isEmpty(),
                        state.member(term).resumptions())));
        return true;
    }

    void logProgress() {
        boolean hasEnded = state.hasEnded(term);
        if (lacksCommits() || (hasEnded && state.tails().awaitsAcceptance(term))) {
            return;
        }
        state.outputs()
                .ownedBy(term)
                .forEach(logged -> OutputInheritance.log(context, logged.with(pendingOf(logged.epoch()))));
        state.outputs().findUnfinished(term).ifPresent(logged -> {
            PartitionSet left = logged.partitions().intersect(unfinished());
            if (!left.equals(logged.partitions())) {
                logEvidence();
                context.decisions().decide(new ControlEvent.TermUnfinished(logged.with(left)));
            }
            tailChecks.askAllBut(unpublished());
        });
    }

    /** Whether some of what it has to publish is not in its memory. */
    boolean needsTheJournal() {
        return !hasBegun || recovery.needsTheJournal() || lacksCommits();
    }

    /** Whether the journal has lost some of that, and it has published the rest. */
    boolean hasLostOutputs() {
        return hasBegun
                && (recovery.isCutShort()
                        ? publisher.backlogBytes() == 0
                        : lacksCommits() && unpublished().isEmpty());
    }

    Optional<Problem> problem() {
        return floorSearches.entrySet().stream()
                .flatMap(each -> each
                        .getValue()
                        .problem()
                        .map(why -> OutputProblem.OUTPUT_UNAVAILABLE.of(
                                each.getKey(), "cannot find the end of " + each.getKey() + ": " + why))
                        .stream())
                .findFirst()
                .or(publisher::problem)
                .or(recovery::problem)
                .or(tailChecks::problem);
    }

    /** Whether an output has long failed to say if the journal has lost commits. */
    boolean awaitsAnOutput() {
        return tailChecks.problem().isPresent();
    }

    /** An output that it has been waiting for. */
    Optional<Partition> findAwaited(Duration atLeast) {
        Stream<Partition> floorless = floorSearches.entrySet().stream()
                .filter(each -> each.getValue().problem().isPresent())
                .map(Map.Entry::getKey);
        return Stream.concat(publisher.stuckOutputs(atLeast).stream(), floorless)
                .findFirst()
                .or(tailChecks::findAwaited);
    }

    long heldBytes() {
        return recovery.heldBytes();
    }

    /** They fall silent when it is stopped. */
    Ports ports() {
        return ports;
    }

    void stop() {
        lifetime.end();
    }

    /** That is durable before any record leaves, since a finisher sends only after a fence check. */
    private void bringIntoScope(Partition partition) {
        if (!state.outputs().scopes().allows(term, partition, state.layout())) {
            ScatteredOutputs.log(context, partition.topic());
        }
    }

    private void whenStillLeading(Runnable action) {
        // Going through its own loop ends the wait if it has been stopped meanwhile.
        context.decisions().whenConfirmed(() -> ports.loop().schedule(0, action));
    }

    private boolean hasTaken(List<Resumption> resumptions) {
        return resumptionsTaken == resumptions.size();
    }

    private boolean lacksCommits() {
        return lastCommit < knownCommit;
    }

    private PartitionSet unfinished() {
        return unpublished().union(tailChecks.unchecked());
    }

    /** An epoch that was released before the term's last hold has no part in a lost tail. */
    private PartitionSet pendingOf(Epoch epoch) {
        long end = holds.endOf(epoch);
        return end == Long.MAX_VALUE ? unfinished() : recovery.unpublishedBefore(end);
    }

    private PartitionSet awaitedOf(Epoch epoch) {
        return OutputInheritance.find(state, epoch)
                .map(pending -> OutputInheritance.asSeenBy(state, term, pending).partitions())
                .orElse(PartitionSet.NONE);
    }

    /** The leader watches from now on that the outputs keep what they acknowledged, and take no late copy of it. */
    private void logEvidence() {
        List<Receipt> receipts = publisher.receipts().takeForCommit(false).stream()
                .filter(receipt -> !state.tails().isWatched(receipt))
                .toList();
        if (!receipts.isEmpty()) {
            context.decisions().decide(new ControlEvent.TailsLeft(receipts, List.of()));
        }
        List<LateCopy> copies = publisher.copies().takeForCommit(false);
        if (!copies.isEmpty()) {
            context.decisions().decide(new ControlEvent.CopiesAwaited(copies));
        }
    }

    /** The floor is durable before any record leaves, since a finisher sends only after a fence check. */
    private void findFloor(Partition partition) {
        Optional<Position> logged = state.outputs().findFloor(term, partition);
        if (logged.isPresent()) {
            holds.setFloor(partition, logged.get());
            return;
        }
        Backoff backoff = new Backoff(ports.loop());
        floorSearches.put(partition, backoff);
        backoff.<Position>persist(then -> ports.log().estimateEnd(partition, then), end -> {
            ports.witness().saw(CoverageMark.FINISHER_FOUND_A_FLOOR);
            floorSearches.remove(partition);
            context.decisions().decide(new ControlEvent.FloorFound(new LoggedOutputs.Floor(term, partition, end)));
            holds.setFloor(partition, end);
            recovery.proceedSoon();
        });
    }
}
