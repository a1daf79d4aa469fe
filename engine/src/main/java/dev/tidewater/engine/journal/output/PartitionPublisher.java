package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.BatchSender.Request;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.OutputDoubt.Kind;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Publishes one term's records to one partition. Only one request is in flight, because a broker that does not know the
 * producer takes any sequence, and would let a second batch overtake the first and shut it out.
 *
 * <p>A broker that has forgotten the producer also takes a batch twice. So a batch leaves only on {@link AbsenceProof} that the
 * partition lacks it. The evidence is a commit that counted, or a search followed by a {@link FenceCheck}, since an operator may have
 * told a successor to go on without the batch. A search that proves nothing either way is a doubt.
 *
 * <pre>
 * from            to              when
 * Idle            Sending         records come with a commit that is evidence
 *                 AwaitingCheck   that commit was too slow
 *                 Searching       they are a fenced term's
 * Sending         Idle, Sending   the batch is acknowledged; or it failed and is sent again or split
 *                 AwaitingCheck   records that were never sent need a later commit
 *                 Searching       the evidence has lapsed, the connection or leader is new, or the sequence is refused
 *                 Blocked         the broker keeps refusing the batch
 * Searching       AwaitingCheck   the partition lacks the records
 *                 Idle            it has them all
 *                 Blocked         nothing shows which, or it has lost its tail
 * Blocked         AwaitingCheck   a later search or a resumption settles the doubt
 * either of those Resuming        a resumption must wait for late batches, and then goes back
 * AwaitingCheck   Sending, Idle   the fence check has passed
 * </pre>
 */
final class PartitionPublisher {
    private static final Duration DOUBT_INTERVAL = Duration.ofSeconds(1);

    /** An operator may lower the topic's limit to end a wait for late batches. */
    private static final Duration LATE_BATCH_INTERVAL = Duration.ofSeconds(5);

    /** Fewer can come of another publisher's batch that was then lost with its leader. */
    private static final int MAX_UNEXPLAINED_REFUSALS = 3;

    private static final Set<Result.Fault> MAY_PASS =
            EnumSet.of(Result.Fault.UNAVAILABLE, Result.Fault.NOT_SENT, Result.Fault.RECREATED, Result.Fault.OUTDATED);

    private sealed interface State {}

    private record Idle() implements State {}

    private record Sending() implements State {}

    private record Searching() implements State {}

    /** @param anyCommitWillDo if not, it waits for one that was sealed after it last looked at the partition */
    private record AwaitingCheck(boolean anyCommitWillDo) implements State {}

    /** It searches every second. A commit may have called it silent, so only a fence check leads out of this. */
    private record Blocked() implements State {}

    private record Resuming(State before) implements State {}

    private final Ports ports;
    private final Partition partition;
    private final OutputWatch watch;
    private final OutputTopic topic;
    private final TimeInquiry time;
    private final FenceCheck fenceCheck;
    private final Supplier<Optional<AbsenceProof>> unfenced;
    private final BooleanSupplier floorsAreFirm;
    private final AbsenceProofLifetime lifetime;
    private final LateBatches lateBatches;
    private final PublishProblems problems;
    private final BatchSizer sizer;
    private final BatchSender sender;
    private final OutputBacklog backlog = new OutputBacklog();
    private final SentRecords sent = new SentRecords(backlog);
    private final Floors floors = new Floors();
    private final Deque<Resumption> resumptions = new ArrayDeque<>();
    private final long termsProducerId;
    private State state = new Idle();
    private long producerId;
    private long refusedSequence = -1;

    /** How often in a row the next sequence was refused, with no search finding the producer's state. */
    private int unexplainedRefusals;

    /**
     * @param unfenced when the term was last known to have no other publisher, if this is its own
     * @param floorsAreFirm whether all of the term's publishers have kept to the rule in {@link Floors}
     */
    PartitionPublisher(
            Ports ports,
            Partition partition,
            long producerId,
            OutputWatch watch,
            TimeInquiry time,
            Stamps stamps,
            FenceCheck fenceCheck,
            Supplier<Optional<AbsenceProof>> unfenced,
            BooleanSupplier floorsAreFirm) {
        this.ports = ports;
        this.partition = partition;
        this.termsProducerId = producerId;
        this.producerId = producerId;
        this.watch = watch;
        this.topic = watch.topic(partition.topic());
        this.time = time;
        this.fenceCheck = fenceCheck;
        this.unfenced = unfenced;
        this.floorsAreFirm = floorsAreFirm;
        this.lifetime = new AbsenceProofLifetime(ports.loop());
        this.lateBatches = new LateBatches(ports.loop(), topic);
        this.problems = new PublishProblems(ports.loop(), partition);
        this.sizer = new BatchSizer(backlog, batch -> ports.log().tightBytes(batch.count(), batch.records()));
        this.sender = new BatchSender(ports, partition, watch, stamps);
    }

    /** The caller must call {@link #onAdded} once it has added all that it has. */
    void add(OutputBatch batch, Runnable onPublished) {
        backlog.add(batch, onPublished);
        floors.onCommitted(batch.floor());
    }

    /** @param floor that of the first batch that was just added */
    void onAdded(Position floor) {
        if (state instanceof Idle) {
            begin(floor);
        } else if (backlog.nextSequence() == 0) {
            ports.witness().saw(CoverageMark.BATCH_WAITED_FOR_THE_FIRST);
        }
    }

    void expectThrough(long endSequence) {
        sent.expectThrough(endSequence);
        lateBatches.onOthersMayHaveSent();
    }

    Optional<OutputBatch> unpublished() {
        return backlog.joined();
    }

    /** A commit is evidence for every partition, whether or not it has outputs for it. */
    void onCommitCounted() {
        unfenced.get().ifPresent(lifetime::onCommitCounted);
        if (state instanceof AwaitingCheck(boolean anyCommitWillDo) && anyCommitWillDo) {
            proceed(unfenced.get());
        }
    }

    /** It takes effect after the next search. */
    void resume(Resumption resumption) {
        resumptions.add(resumption);
    }

    Optional<OutputDoubt> doubt() {
        return problems.doubt().filter(_ -> resumptions.isEmpty());
    }

    Optional<Problem> problem() {
        return problems.ofFailures()
                .or(() -> doubt().map(OutputDoubt::problem))
                .or(() -> state instanceof Resuming
                        ? Optional.of(problems.ofWait(lateBatches.wholeWait()))
                        : problems.ofStall(stuckNanos(ports.loop().nanos())));
    }

    /** How long it has had records to publish with none being acknowledged. */
    long stuckNanos(long nowNanos) {
        return state instanceof Idle ? 0 : nowNanos - problems.progressNanos();
    }

    /** Whether Kafka's last word was one that it would give to any other publisher too. */
    boolean isRefused() {
        return problems.isRefused();
    }

    Partition partition() {
        return partition;
    }

    /** Whether it has no batch on its way, and will send none before it has begun and passed another fence check. */
    boolean isSilent() {
        return isBlocked(state) && !lateBatches.mayOwnArrive();
    }

    void onOthersSilent() {
        lateBatches.onOthersSilent();
    }

    private static boolean isBlocked(State state) {
        return switch (state) {
            case Blocked _ -> true;
            case Resuming(State before) -> isBlocked(before);
            case Idle _, Sending _, Searching _, AwaitingCheck _ -> false;
        };
    }

    private void begin(Position floor) {
        if (!sent.areExpected()) {
            floors.startAt(floor);
            lateBatches.onOthersMayHaveSent();
        } else if (floors.latest().equals(Position.BEGINNING)) {
            floors.startAt(floor);
        }
        problems.clear();
        // Dropping a published batch can add the next, which must not begin again.
        state = new Sending();
        Optional<AbsenceProof> commit = unfenced.get();
        commit.ifPresent(lifetime::onUsed);
        if (commit.filter(lifetime::isOver).isPresent() && isNeverSent()) {
            awaitCommit();
        } else {
            proceed(commit);
        }
    }

    private void proceed(Optional<AbsenceProof> evidence) {
        state = new Sending();
        if (!backlog.dropPublished()) {
            state = new Idle();
            problems.clear();
        } else {
            evidence.ifPresentOrElse(lacking -> send(nextRequest(lacking)), this::search);
        }
    }

    private Request nextRequest(AbsenceProof lacking) {
        return new Request(producerId, nextKafkaSequence(), sizer.next(topic.maxBatchBytes()), lacking);
    }

    private void send(Request request) {
        if (lifetime.isOver(request.evidence())) {
            ports.witness().saw(CoverageMark.OUTPUT_SOUGHT_AFTER_A_LONG_WAIT);
            search();
        } else if (ports.log().isTimeInDoubt()) {
            time.whenLearnt(this::search);
        } else if (floors.isCutBackTo(floors.latest())) {
            search();
        } else {
            long sentNanos = ports.loop().nanos();
            sender.send(request, floors.latest(), this::searchLater, result -> {
                switch (result) {
                    case Result.Ok<Position>(Position end) ->
                        onAcknowledged(request, end, ports.loop().nanos() - sentNanos);
                    case Result.Failed<Position> failed -> onFailed(request, failed.fault(), failed.detail());
                }
            });
        }
    }

    /**
     * Records that an unfenced term has never sent are not in the partition, so they need no search, however long they have waited
     * behind others. If the latest commit is too old to show that, the next one comes sooner than a search and its fence check.
     */
    private void onAcknowledged(Request request, Position end, long tookNanos) {
        problems.clear();
        unexplainedRefusals = 0;
        lifetime.onUsed(request.evidence());
        sizer.onAcknowledged(tookNanos);
        backlog.advanceBy(request.count());
        moveFloorTo(end);
        topic.setFloor(partition.index(), end);
        noteLateCopies(end);
        Optional<AbsenceProof> commit = unfenced.get();
        if (!isNeverSent() || commit.isEmpty()) {
            proceed(Optional.of(request.evidence()));
        } else if (lifetime.areCommitsInTime() && lifetime.isOver(commit.get())) {
            awaitCommit();
        } else {
            proceed(commit);
        }
    }

    private void awaitCommit() {
        state = new AwaitingCheck(true);
        fenceCheck.whenPassed(this::onCommitCounted);
    }

    private void onFailed(Request request, Result.Fault fault, String detail) {
        problems.setRefused(!MAY_PASS.contains(fault));
        switch (fault) {
            case OUT_OF_SEQUENCE -> onOutOfSequence(detail);
            case BATCH_REFUSED -> onRefused(request, detail);
            case OUTDATED -> bindAnew();
            case RECREATED -> searchLater(detail);
            case STAMP_REFUSED -> {
                // Only new evidence justifies a new stamp, however young the old seems by this machine's clocks.
                problems.dropDoubt();
                searchLater(detail);
            }
            default -> {
                if (fault == Result.Fault.UNAVAILABLE || fault == Result.Fault.UNREPLICATED) {
                    sent.onUnanswered(request.count());
                    lateBatches.onOwnUnanswered();
                }
                problems.dropDoubt();
                problems.retry(detail, () -> sendAgain(request));
            }
        }
    }

    /** A partition that has deleted what an unanswered request wrote may have forgotten the producer too, however young the evidence. */
    private void sendAgain(Request request) {
        if (!sent.isAnyUnanswered() || lifetime.isOver(request.evidence())) {
            send(request);
            return;
        }
        Position floor = floors.latest();
        ports.log().estimateExtent(sender.partitionOf(floor), result -> {
            switch (result) {
                case Result.Ok<Log.Extent>(Log.Extent extent) when extent.start() <= floor.offset() -> send(request);
                case Result.Failed<Log.Extent> failed
                when failed.fault() == Result.Fault.UNAVAILABLE ->
                    problems.retry(failed.detail(), () -> sendAgain(request));
                case Result<Log.Extent> _ -> search();
            }
        });
    }

    /** For a new leader or connection, records that nobody has sent need only that leader's end, and then a commit. */
    private void bindAnew() {
        ports.witness().saw(CoverageMark.OUTPUT_BOUND_ANEW);
        if (!isAlone() || sent.isAnyUnanswered()) {
            search();
            return;
        }
        state = new Searching();
        ports.log().estimateEnd(sender.partitionOf(floors.latest()), result -> {
            if (result instanceof Result.Ok<Position>(Position end) && !floors.isCutBackTo(end)) {
                topic.setFloor(partition.index(), end);
                proceedAfterNextCommit(end);
            } else {
                search();
            }
        });
    }

    /** Only a commit shows that no finisher has written before this end. Once the journal is waived, a check passes with none. */
    private void proceedAfterNextCommit(Position end) {
        long seenNanos = ports.loop().nanos();
        state = new AwaitingCheck(false);
        fenceCheck.whenPassed(() -> {
            Optional<AbsenceProof> commit =
                    unfenced.get().filter(it -> it.moment().nanos() - seenNanos >= 0);
            commit.ifPresent(_ -> floors.startAt(end));
            proceed(commit);
        });
    }

    /** A broker holds to producer state that a search does not believe, and then only another id gets past it. */
    private void onOutOfSequence(String detail) {
        ports.witness().saw(CoverageMark.OUTPUT_OUT_OF_SEQUENCE);
        if (++unexplainedRefusals <= MAX_UNEXPLAINED_REFUSALS) {
            searchLater(detail);
        } else {
            String why = "its broker expects another sequence of producer " + producerId + " than the records show";
            block(Kind.OUT_OF_SEQUENCE, sent.maybeWritten(isAlone()), floors.latest(), why);
        }
    }

    /**
     * A smaller batch from the same sequence is safe, since of all the batches that start there a broker takes one. A broker
     * judges a batch before it looks for a duplicate, so a record counts as refused only once a search has not found it.
     */
    private void onRefused(Request request, String detail) {
        watch.refreshLimit(topic);
        if (request.count() > 1) {
            ports.witness().saw(CoverageMark.OUTPUT_BATCH_SPLIT);
            sizer.onRefused(request.sized());
            send(nextRequest(request.evidence()));
        } else if (refusedSequence != backlog.nextSequence()) {
            refusedSequence = backlog.nextSequence();
            search();
        } else {
            String why =
                    "it refuses a record of " + request.sized().batch().records().length + " bytes (" + detail + ")";
            block(Kind.RECORD_REFUSED, 1, floors.latest(), why);
        }
    }

    private void searchLater(String why) {
        problems.retry(why, this::search);
    }

    /** Learns from the partition itself how far it has got. */
    private void search() {
        if (!(state instanceof Blocked || state instanceof Resuming)) {
            state = new Searching();
        }
        searchFrom(floors.latest(), floorsAreFirm.getAsBoolean());
    }

    /** @param mayTryFirmFloor if an emptied log does not show where its later leaders began */
    private void searchFrom(Position floor, boolean mayTryFirmFloor) {
        AbsenceProof began = AbsenceProof.now(ports);
        EndSearch.run(ports, partition, producerId, floor, result -> {
            switch (result) {
                case Result.Ok<EndSearch.Found>(EndSearch.Found found) -> {
                    Optional<Position> firm = floors.firmUnder(found.trace().end());
                    if (mayTryFirmFloor && firm.isPresent() && found.trace().deletedOffsets() > 0) {
                        ports.witness().saw(CoverageMark.FLOOR_TRUSTED_ACROSS_ELECTIONS);
                        searchFrom(firm.get(), false);
                    } else {
                        onSearched(found, new Findings(found.trace(), floor), began);
                    }
                }
                case Result.Failed<EndSearch.Found> failed -> {
                    problems.setRefused(failed.fault() != Result.Fault.UNAVAILABLE);
                    searchLater(failed.detail());
                }
            }
        });
    }

    private void onSearched(EndSearch.Found found, Findings findings, AbsenceProof began) {
        ProducerTrace trace = found.trace();
        int ahead = findings.aheadOf(nextKafkaSequence());
        if (ahead > 0) {
            boolean wrapped = trace.lastSequence().getAsInt() < nextKafkaSequence();
            ports.witness()
                    .saw(wrapped ? CoverageMark.OUTPUT_FOUND_ACROSS_THE_WRAP : CoverageMark.OUTPUT_FOUND_PUBLISHED);
            backlog.advanceBy(ahead);
            watch.receipts().add(found.receipt());
            noteLateCopies(trace.end());
            problems.dropDoubt();
        }
        if (ahead > 0 || trace.remembered()) {
            unexplainedRefusals = 0;
        }
        if (!resumptions.isEmpty()) {
            resumeOnceQuiet(began);
        } else if (trace.remembered() && ahead < 0) {
            onTailLost(-ahead, trace.end());
        } else {
            proceedUnlessInDoubt(findings, began);
        }
    }

    private void onTailLost(int records, Position end) {
        watch.receipts().onTailLost(partition);
        String why = "it has lost the last " + records + " records that it acknowledged to this worker,"
                + " as after an unclean leader election";
        block(Kind.TAIL_LOST, sent.maybeWritten(isAlone()), end, why);
    }

    private void proceedUnlessInDoubt(Findings findings, AbsenceProof began) {
        Position end = findings.trace().end();
        long maybeWritten = sent.maybeWritten(isAlone());
        Optional<String> lostEvidence = findings.lostEvidence(producerId);
        if (lostEvidence.isPresent() && maybeWritten > 0 && !readersDropRepeats()) {
            block(Kind.EVIDENCE_GONE, findings.inDoubtAmong(maybeWritten), end, lostEvidence.get());
        } else if (floors.isCutBackTo(end) && backlog.dropPublished()) {
            ports.witness().saw(CoverageMark.OUTPUT_FOUND_BELOW_ITS_FLOOR);
            String why =
                    "its log has been cut back to offset " + end.offset() + ", as after an unclean leader election";
            block(Kind.EVIDENCE_GONE, 0, end, why);
        } else {
            problems.dropDoubtOfSearch();
            floors.advanceTo(end);
            proceedIfUnfenced(end, began);
        }
    }

    /** Once a term has given one record an id, it gives one to all the later records of that topic. */
    private boolean readersDropRepeats() {
        return backlog.dropPublished() && ResultIds.isOn(backlog.nextRecord(), termsProducerId, backlog.nextSequence());
    }

    /** One that a commit may have called silent needs the check even with nothing to send, since that commit may bring more. */
    private void proceedIfUnfenced(Position end, AbsenceProof searchBegan) {
        if (!backlog.dropPublished() && !isBlocked(state)) {
            proceed(Optional.empty());
            return;
        }
        state = new AwaitingCheck(false);
        fenceCheck.whenPassed(() -> {
            lifetime.onSearchEnded(searchBegan);
            moveFloorTo(end);
            boolean commitIsBetter = lifetime.isOver(searchBegan) && isAlone() && isNeverSent();
            proceed(commitIsBetter ? unfenced.get() : Optional.of(searchBegan.confirmed(ports)));
        });
    }

    private void block(Kind kind, long records, Position end, String detail) {
        ports.witness().saw(CoverageMark.OUTPUT_IN_DOUBT);
        problems.onDoubt(new OutputDoubt(partition, kind, producerId, backlog.nextSequence(), records, end, detail));
        if (lateBatches.mayOwnArrive()) {
            watch.learnStampLimit(topic, _ -> {});
        }
        if (!isBlocked(state)) {
            state = new Blocked();
            // The commit that this brings about says so, which spares a finisher the wait for late batches.
            fenceCheck.whenPassed(() -> {});
        }
        ports.loop().schedule(DOUBT_INTERVAL, this::search);
    }

    /**
     * The broker would take a late batch whose records were skipped, or were sent again under another id. So such a resumption
     * goes by a search that began when none could still arrive.
     */
    private void resumeOnceQuiet(AbsenceProof searchBegan) {
        Resumption next = resumptions.getFirst();
        boolean leavesAGap = next.nextSequence() > backlog.nextSequence()
                || (next.nextSequence() == backlog.nextSequence() && next.producerId() != producerId);
        if (leavesAGap && lateBatches.isAnyKnown()) {
            watch.learnStampLimit(topic, result -> {
                switch (result) {
                    case Result.Ok<Long> _ -> awaitLateBatches(searchBegan);
                    case Result.Failed<Long> failed -> searchLater(failed.detail());
                }
            });
        } else {
            resumeNow();
        }
    }

    private void awaitLateBatches(AbsenceProof searchBegan) {
        if (lateBatches.leftNanosAt(searchBegan.moment().nanos()) == 0) {
            resumeNow();
            return;
        }
        state = state instanceof Resuming ? state : new Resuming(state);
        problems.onAnswered();
        long leftNanos = lateBatches.leftNanosAt(ports.loop().nanos());
        ports.loop().schedule(Math.min(leftNanos, LATE_BATCH_INTERVAL.toNanos()), this::search);
    }

    /** The doubt may have settled itself before the operator did. Another id would then repeat what has been written since. */
    private void resumeNow() {
        state = state instanceof Resuming(State before) ? before : state;
        Resumption resumption = resumptions.removeFirst();
        problems.dropDoubt();
        floors.allowFor(resumption.floor());
        if (backlog.nextSequence() <= resumption.nextSequence()) {
            ports.witness().saw(CoverageMark.OUTPUT_RESUMED);
            backlog.advanceBy(resumption.nextSequence() - backlog.nextSequence());
            producerId = resumption.producerId();
            unexplainedRefusals = 0;
            floors.resumeAt(resumption.floor());
        }
        search();
    }

    private void moveFloorTo(Position end) {
        if (unfenced.get().isPresent() && !sent.isAnyUnanswered()) {
            floors.startAt(end);
        } else {
            floors.advanceTo(end);
        }
    }

    /** Once the partition has all the records that an unanswered request may hold, a {@link DuplicateMonitor} looks for that request. */
    private void noteLateCopies(Position end) {
        if (sent.startsAWatch(unfenced.get().isPresent())) {
            watch.copies().add(new LateCopy(partition, producerId, (nextKafkaSequence() - 1) & Integer.MAX_VALUE, end));
        }
    }

    private boolean isNeverSent() {
        return backlog.dropPublished() && !sent.isAnyUnanswered();
    }

    /** Nobody but this publisher can have written for a term that is not fenced. */
    private boolean isAlone() {
        return unfenced.get().filter(latest -> !lifetime.isOver(latest)).isPresent();
    }

    private int nextKafkaSequence() {
        return (int) ((ports.log().firstSequence() + backlog.nextSequence()) & Integer.MAX_VALUE);
    }
}
