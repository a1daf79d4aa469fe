package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.BacklogNotes;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.DuplicateMonitor;
import dev.tidewater.engine.journal.output.FenceCheck;
import dev.tidewater.engine.journal.output.OutputTopic;
import dev.tidewater.engine.journal.output.OutputWatch;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.TopicFloors;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.worker.term.TermContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A term's outputs, from when their commit is sealed until they are in their topics. */
public final class TermOutputs {
    private static final int TIMEOUTS_PER_OUTPUT_SURVEY = 10;
    private static final int TIMEOUTS_PER_RECEIPT_SURVEY = 5;

    /** Whoever owes the results reports the cause first. */
    private static final int TIMEOUTS_TO_REPORT_A_HOLD = 4;

    /** Held records are journaled as unsent after this part of a failure timeout. An ordinary move's hold ends sooner, and costs no commit. */
    private static final int PART_OF_TIMEOUT_TO_NOTE_UNSENT = 4;

    /** Beside the cost of so many bytes, that of their batch is small. */
    private static final int FULL_BATCH_BYTES = 64 << 10;

    /**
     * What it needs of its term.
     *
     * @param onPublished is told up to which commit all outputs are published
     */
    record Host(
            FenceCheck fenceCheck, Runnable restateNow, LongConsumer onPublished, Runnable wake, Runnable reportSoon) {}

    private final TermContext context;
    private final CommitDraft draft;
    private final OutputWatch watch;
    private final Publisher publisher;
    private final InheritedOutputs inherited;
    private final LateFloors lateFloors;
    private final SettledFloors settledFloors;
    private final UnsentOutputs unsent;
    private final OutputScope scope;
    private final Releases releases;
    private final PendingOutputNotifier heirs;
    private final OutputBackpressure backpressure;
    private final BatchBudget budget;

    private long lastRestatingCommit;
    private boolean misplacesKeys;
    private boolean journalIsWaived;

    TermOutputs(
            TermContext context,
            Partition journal,
            CommitDraft draft,
            CommitSizeLimit commitSize,
            Map<Epoch, ? extends Participant> ranges,
            Host host) {
        this.context = context;
        this.draft = draft;
        Ports ports = context.ports();
        this.budget = new BatchBudget(ports.log().batchesPerSecond());
        Duration timeout = context.settings().failureTimeout();
        this.watch = OutputWatch.start(
                ports, draft.writtenTopics(), timeout.multipliedBy(TIMEOUTS_PER_OUTPUT_SURVEY), host.wake());
        this.publisher =
                Publisher.ofOwnTerm(ports, journal, context.admission().producerId(), watch, host.fenceCheck(), () -> {
                    host.onPublished().accept(publishedThrough());
                    host.wake().run();
                });
        publisher.receipts().watch(timeout.multipliedBy(TIMEOUTS_PER_RECEIPT_SURVEY));
        new DuplicateMonitor(ports, publisher.copies()).start(timeout.multipliedBy(TIMEOUTS_PER_RECEIPT_SURVEY));
        this.inherited = new InheritedOutputs(ports, context.admission().term(), this::onHoldsNarrowed);
        this.unsent = new UnsentOutputs(publisher, inherited, host.restateNow());
        this.lateFloors = new LateFloors(watch, publisher, ports.witness(), host.restateNow());
        this.settledFloors = new SettledFloors(draft, ports.loop().nanos());
        this.scope = new OutputScope(context, host.fenceCheck(), host.reportSoon(), publisher::onHoldsNarrowed);
        this.releases = new Releases(context, ranges, publisher, inherited, this::mayLeaveOutputs, host.reportSoon());
        this.heirs = new PendingOutputNotifier(context);
        this.backpressure = new OutputBackpressure(publisher, draft, commitSize, ports.witness());
        draft.learnFullPartitionsFrom(backpressure::isFull);
        publisher.holdFrom(partition -> lateFloors.holds(partition) || unsent.holds(partition) || scope.holds(partition)
                ? 0
                : inherited.firstHeldCommit(partition));
        draft.writtenTopics().stream().filter(OutputTopic::isInternal).forEach(this::pace);
    }

    /** All that waits for the pacer takes no more room than one commit, so it never brings about backpressure. */
    private void pace(OutputTopic topic) {
        publisher.pace(
                topic.name(),
                () -> budget.nanosPerBatch(topic.partitions()),
                Math.min(FULL_BATCH_BYTES, context.settings().commitBytes() / topic.partitions()));
    }

    public BatchBudget budget() {
        return budget;
    }

    public InheritedOutputs inherited() {
        return inherited;
    }

    /** It must be called before any epoch of the assignment begins. */
    public void onAssignment(Message.Assignment assignment) {
        misplacesKeys = draft.misplacesKeysIn(assignment.layout());
        scope.onAssigned(assignment.outputScope().orElse(PartitionSet.ALL));
        heirs.onAssigned(assignment.heirs());
        Map<Epoch, PendingOutputs> listed = new TreeMap<>();
        assignment.pendingOutputs().forEach(pending -> listed.put(pending.epoch(), pending));
        List<Grant> open =
                assignment.grants().stream().filter(grant -> !grant.closed()).toList();
        releases.onListed(listed, open.stream().map(Grant::epoch).collect(Collectors.toSet()));
        budget.onAssigned(assignment.layout().ids(), open.stream().map(Grant::range));
        inherited.onListed(listed);
    }

    public void tick() {
        releases.advance();
        heirs.tick(releases.aheadOfTheLog());
        unsent.note(inherited.heldFor(context.settings().failureTimeout().dividedBy(PART_OF_TIMEOUT_TO_NOTE_UNSENT)));
    }

    /** Runs an action once the outputs of all commits that count by now are in their topics, and those that its ranges inherited. */
    public void whenPublished(Runnable action) {
        AllOf<Boolean> both = new AllOf<>(2, _ -> action.run());
        publisher.whenPublished(() -> both.part(0).accept(Result.ok(true)));
        inherited.whenPublished(() -> both.part(1).accept(Result.ok(true)));
    }

    /** Only once the journal is waived. Otherwise the term is fenced, and its finisher resumes the output. */
    public void resume(Resumption resumption) {
        publisher.resume(resumption);
    }

    /** Whether ranges that it has handed over still have results to publish. */
    public boolean owesSuccessors() {
        return releases.owesAny();
    }

    /** What the control log does not have yet. */
    public List<PendingOutputs> unloggedPending() {
        return Stream.concat(releases.unlogged(), inherited.unlogged()).toList();
    }

    /** It names an output before any result lies outside its scope if it can, since there may be no controller by then. */
    public List<String> scatteredTopics() {
        return Stream.concat(draft.scatteredTopics(), scope.wantedTopics())
                .distinct()
                .toList();
    }

    public List<TopicFloors> takeSettledFloors(RecoveryPoint point) {
        return settledFloors.take(context.ports().loop().nanos(), publishedThrough(), point.commit());
    }

    public boolean isAnyRefused() {
        return publisher.isAnyOutputRefused();
    }

    public List<OutputDoubt> doubts() {
        return publisher.doubts();
    }

    public List<Receipt> unjournaledReceipts() {
        return journalIsWaived ? publisher.receipts().all() : List.of();
    }

    public List<Receipt> lost() {
        return publisher.receipts().lost();
    }

    public List<LateCopy> lateCopies() {
        return publisher.copies().copies();
    }

    public List<LateCopy.Repeat> repeats() {
        return publisher.copies().repeats();
    }

    Publisher publisher() {
        return publisher;
    }

    OutputBackpressure backpressure() {
        return backpressure;
    }

    /** @see Releases#stalledNanos */
    long stalledNanos() {
        return releases.stalledNanos();
    }

    Stream<Problem> problems() {
        PartitionSet held =
                inherited.heldFor(context.settings().failureTimeout().multipliedBy(TIMEOUTS_TO_REPORT_A_HOLD));
        Stream<Problem> holding = held.isEmpty()
                ? Stream.empty()
                : Stream.of(
                        OutputProblem.RESULTS_HELD_BACK.of(
                                context.admission().info().id(),
                                "holds back its results for " + held
                                        + " until those of its ranges' earlier owners are published. It goes on by itself once they are"));
        return Stream.of(watch.problems(lateFloors::holds), publisher.problem().stream(), holding)
                .flatMap(problems -> problems);
    }

    boolean awaitsSetup() {
        return !watch.isReady() || misplacesKeys;
    }

    void onJournalWaived() {
        journalIsWaived = true;
        publisher.onJournalWaived();
    }

    void onReleaseSealed(Participant range, long commit) {
        releases.onSealed(range, commit);
        backpressure.forget(range.epoch());
    }

    /** Returns whether the commit that has these batches must restate. */
    boolean onSealed(List<OutputBatch> batches) {
        scope.onSealed(batches);
        backpressure.onSealed(batches);
        return lateFloors.onSealed(batches);
    }

    /** For a restating commit. */
    Optional<BacklogNotes> takeNotes(long commit) {
        List<BacklogNotes.Hold> holds = inherited.forJournal();
        // Otherwise one stalled partition would have a finisher go through all the others' outputs since.
        Optional<BacklogNotes.Published> published = publishedThrough() < lastRestatingCommit
                ? Optional.of(new BacklogNotes.Published(
                        lastRestatingCommit, publisher.unpublishedBefore(lastRestatingCommit + 1)))
                : Optional.empty();
        lastRestatingCommit = commit;
        BacklogNotes notes = new BacklogNotes(
                holds,
                holds.isEmpty() ? List.of() : releases.forJournal(),
                List.of(),
                lateFloors.takeForCommit(),
                published,
                unsent.takeForCommit());
        return Optional.of(notes).filter(_ -> !notes.equals(BacklogNotes.NONE));
    }

    /** The same restating commit, carrying all unpublished outputs again. */
    Commit carryIn(Commit commit) {
        NavigableSet<Long> holdStarts = new TreeSet<>();
        inherited.forJournal().forEach(hold -> holdStarts.add(hold.fromCommit()));
        List<Publisher.Carried> carried = publisher.unpublishedOutputs(holdStarts);
        List<Long> origins = carried.stream().map(Publisher.Carried::origin).toList();
        return commit.carrying(
                carried.stream().map(Publisher.Carried::batch).toList(),
                commit.backlog().map(notes -> notes.carrying(origins)));
    }

    void onCounted(Commit commit) {
        lateFloors.onCounted();
        unsent.onCounted();
        backpressure.onCounted();
        publisher.add(commit);
        if (commit.restatement().isPresent()) {
            releases.onCounted(commit.number());
        }
    }

    private void onHoldsNarrowed() {
        unsent.onHoldsNarrowed();
        publisher.onHoldsNarrowed();
    }

    private long publishedThrough() {
        return publisher.publishedThrough();
    }

    /** With no journal, nobody else could publish them. And a successor that spreads keys otherwise would hold the wrong partitions. */
    private boolean mayLeaveOutputs() {
        return !journalIsWaived && !misplacesKeys;
    }
}
