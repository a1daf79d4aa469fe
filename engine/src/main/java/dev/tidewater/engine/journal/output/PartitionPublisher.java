package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.OutputDoubt.Kind;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Publishes one term's records to one partition. Only one request is in flight, because a broker that does not know the
 * producer takes any sequence, and would let a second batch overtake the first and shut it out.
 *
 * <p>A broker that has forgotten the producer also takes a batch twice. So a batch leaves only on {@link AbsenceProof} that the
 * partition lacks it, and bears that evidence's time as its stamp. The topic refuses a stamp long before any copy is old enough to
 * be forgotten, wherever the batch was held up. The evidence is a commit that counted, or a search followed by a {@link FenceCheck},
 * since an operator may have told a successor to go on without the batch. A search that proves nothing either way is a doubt. The
 * queue then sends nothing, and searches again until the partition or an operator settles it.
 */
final class PartitionPublisher {
    private static final Duration DOUBT_INTERVAL = Duration.ofSeconds(1);

    /** An operator may lower the topic's limit to end a wait for late batches. */
    private static final Duration LATE_BATCH_INTERVAL = Duration.ofSeconds(5);

    /** A request that is never answered takes much longer than this to fail often enough to be reported. */
    private static final Duration STALL = Duration.ofSeconds(15);

    /** Fewer can come of another publisher's batch that was then lost with its leader. */
    private static final int MOST_UNEXPLAINED_REFUSALS = 3;

    private static final Set<Result.Fault> MAY_PASS =
            EnumSet.of(Result.Fault.UNAVAILABLE, Result.Fault.NOT_SENT, Result.Fault.RECREATED, Result.Fault.OUTDATED);

    private record Request(BatchSizer.Sized sized, AbsenceProof evidence) {
        OutputBacklog.Batch batch() {
            return sized.batch();
        }
    }

    private final Ports ports;
    private final Partition partition;
    private final OutputWatch watch;
    private final OutputTopic topic;
    private final TimeInquiry time;
    private final Stamps stamps;
    private final LateBatches lateBatches;
    private final FenceCheck fenceCheck;
    private final Supplier<Optional<AbsenceProof>> unfenced;
    private final AbsenceProofLifetime lifetime;
    private final Backoff backoff;
    private final OutputBacklog backlog = new OutputBacklog();
    private final BatchSizer sizer;
    private final Deque<Resumption> resumptions = new ArrayDeque<>();
    private long producerId;

    /** No record of the backlog has been written before this, by anybody. */
    private Position floor = Position.BEGINNING;

    /** The records before this sequence may have been written by requests that were never answered. */
    private long unansweredThrough;

    /** The leader epoch that the first of those requests went to. */
    private int firstUnansweredEpoch;

    /** Copies of the records before this sequence are being watched for. */
    private long watchedThrough;

    /** Where a fenced term's records end, if they are added a few at a time. */
    private long expectedEnd;

    /** Whether the last commit counted soon enough to be evidence. */
    private boolean commitsAreInTime = true;

    private boolean awaitingCommit;
    private long refusedSequence = -1;

    /** How often in a row the next sequence was refused, with no search finding the producer's state. */
    private int unexplainedRefusals;

    private Optional<AbsenceProof> evidence = Optional.empty();
    private Optional<OutputDoubt> doubt = Optional.empty();
    private boolean blocked;
    private boolean awaitingLateBatches;
    private boolean everAcknowledged;
    private boolean begun;
    private boolean refused;
    private long unseenRestartsWhenSent;
    private long progressNanos;
    private boolean busy;

    /** @param unfenced when the term was last known to have no other publisher, if this is its own */
    PartitionPublisher(
            Ports ports,
            Partition partition,
            long producerId,
            OutputWatch watch,
            TimeInquiry time,
            Stamps stamps,
            FenceCheck fenceCheck,
            Supplier<Optional<AbsenceProof>> unfenced) {
        this.ports = ports;
        this.partition = partition;
        this.producerId = producerId;
        this.watch = watch;
        this.topic = watch.topic(partition.topic());
        this.time = time;
        this.stamps = stamps;
        this.fenceCheck = fenceCheck;
        this.unfenced = unfenced;
        this.lifetime = new AbsenceProofLifetime(ports.loop());
        this.lateBatches = new LateBatches(ports.loop(), topic);
        this.backoff = new Backoff(ports.loop());
        this.sizer = new BatchSizer(backlog, batch -> ports.log().tightBytes(batch.count(), batch.records()));
    }

    void add(OutputBatch batch, Runnable onPublished) {
        backlog.add(batch, onPublished);
        evidence = unfenced.get();
        if (busy && !everAcknowledged) {
            ports.witness().saw(CoverageMark.BATCH_WAITED_FOR_THE_FIRST);
        }
        if (!busy) {
            busy = true;
            // Batches that were expected are one backlog, of which the queue has had no room to see the rest.
            floor = expectedEnd > 0 && begun ? floor : batch.floor();
            if (expectedEnd == 0) {
                lateBatches.onOthersMayHaveSent();
            }
            begun = true;
            progressNanos = ports.loop().nanos();
            evidence.ifPresent(lifetime::onUsed);
            if (evidence.filter(lifetime::isOver).isPresent() && isNeverSent()) {
                awaitCommit();
            } else {
                proceed();
            }
        }
    }

    void expectThrough(long endSequence) {
        expectedEnd = endSequence;
        lateBatches.onOthersMayHaveSent();
    }

    Optional<OutputBatch> unpublished() {
        return backlog.joined();
    }

    /** A commit is evidence for every partition, whether or not it has outputs for it. */
    void onCommitCounted() {
        Optional<AbsenceProof> latest = unfenced.get();
        latest.ifPresent(lifetime::onCommitCounted);
        commitsAreInTime = latest.isPresent() && !lifetime.isOver(latest.get());
        if (awaitingCommit) {
            awaitingCommit = false;
            evidence = latest;
            proceed();
        }
    }

    /** It takes effect after the next search. */
    void resume(Resumption resumption) {
        resumptions.add(resumption);
    }

    Optional<OutputDoubt> doubt() {
        return doubt.filter(_ -> resumptions.isEmpty());
    }

    Optional<Problem> problem() {
        return backoff.problem()
                .map(why ->
                        OutputProblem.OUTPUT_UNAVAILABLE.of(partition, "cannot publish to " + partition + ": " + why))
                .or(() -> doubt().map(OutputDoubt::problem))
                .or(() -> awaitingLateBatches
                        ? Optional.of(OutputProblem.OUTPUT_RESUMING.of(partition, describeWait()))
                        : describeStall().map(why -> OutputProblem.OUTPUT_UNAVAILABLE.of(partition, why)));
    }

    /** How long it has had records to publish with none being acknowledged. */
    long stuckNanos(long nowNanos) {
        return busy ? nowNanos - progressNanos : 0;
    }

    /** Whether Kafka's last word was one that it would give to any other publisher too. */
    boolean isRefused() {
        return busy && refused;
    }

    private String describeWait() {
        return "resumes publishing to " + partition + " within "
                + lateBatches.wholeWait().toSeconds()
                + " s, when no earlier request can still arrive. There is nothing to do. A lower"
                + " message.timestamp.before.max.ms on the topic shortens the wait, but must then stay for that long";
    }

    private Optional<String> describeStall() {
        return stuckNanos(ports.loop().nanos()) > STALL.toNanos()
                ? Optional.of("has had no result acknowledged by " + partition + " for over " + STALL.toSeconds()
                        + " s; check that partition's leader, and the way to it")
                : Optional.empty();
    }

    Partition partition() {
        return partition;
    }

    /** Whether it has no batch on its way, and will send none before it has begun and passed another fence check. */
    boolean isSilent() {
        return blocked && !lateBatches.mayOwnArrive();
    }

    void onOthersSilent() {
        lateBatches.onOthersSilent();
    }

    private void proceed() {
        if (!backlog.dropPublished()) {
            busy = false;
            doubt = Optional.empty();
            backoff.succeeded();
        } else if (evidence.isEmpty()) {
            search();
        } else {
            send(nextRequest(evidence.get()));
        }
    }

    private Request nextRequest(AbsenceProof lacking) {
        return new Request(sizer.next(topic.maxBatchBytes()), lacking);
    }

    private void send(Request request) {
        if (lifetime.isOver(request.evidence())) {
            ports.witness().saw(CoverageMark.OUTPUT_SOUGHT_AFTER_A_LONG_WAIT);
            search();
            return;
        }
        if (ports.log().isTimeInDoubt()) {
            time.whenLearnt(this::search);
            return;
        }
        if (stamps.isDisputed(request.evidence(), topic.stampLimitMillis().orElse(0))) {
            withStampLimit(limitMillis -> publish(request, stamps.choose(request.evidence(), limitMillis)));
        } else {
            publish(request, request.evidence().brokerMillis());
        }
    }

    /** Reads it afresh, or else starts again with a search. */
    private void withStampLimit(LongConsumer action) {
        watch.learnStampLimit(topic, result -> {
            switch (result) {
                case Result.Ok<Long>(Long millis) -> action.accept(millis);
                case Result.Failed<Long> failed -> backoff.retry(failed.detail(), this::search);
            }
        });
    }

    /** The evidence is about the topic of the floor. One that was created since knows nothing of any copy. */
    private void publish(Request request, long stampMillis) {
        long sentNanos = ports.loop().nanos();
        unseenRestartsWhenSent = ports.log().unseenRestarts();
        ports.log()
                .publish(
                        partitionOfFloor(),
                        producerId,
                        nextKafkaSequence(),
                        request.batch().count(),
                        request.batch().records(),
                        request.sized().compression(),
                        stampMillis,
                        () -> ports.loop().nanos() - request.evidence().moment().nanos(),
                        result -> onAnswer(
                                request, stampMillis, result, ports.loop().nanos() - sentNanos));
    }

    private void onAnswer(Request request, long stampMillis, Result<Position> result, long tookNanos) {
        refused = result instanceof Result.Failed<Position> failed && !MAY_PASS.contains(failed.fault());
        switch (result) {
            case Result.Ok<Position>(Position end) -> onAcknowledged(request, end, tookNanos);
            case Result.Failed<Position> failed
            when failed.fault() == Result.Fault.OUT_OF_SEQUENCE -> onOutOfSequence(failed.detail());
            case Result.Failed<Position> failed
            when failed.fault() == Result.Fault.RECREATED || failed.fault() == Result.Fault.OUTDATED ->
                backoff.retry(failed.detail(), this::search);
            case Result.Failed<Position> failed
            when failed.fault() == Result.Fault.BATCH_REFUSED -> onRefused(request, failed.detail());
            case Result.Failed<Position> failed
            when failed.fault() == Result.Fault.STAMP_REFUSED -> {
                stamps.onRefused(
                        request.evidence(),
                        stampMillis,
                        Moment.now(ports.loop()),
                        topic.stampLimitMillis().orElse(0));
                // Only new evidence justifies a new stamp, however young the old seems by this machine's clocks.
                doubt = Optional.empty();
                backoff.retry(failed.detail(), this::search);
            }
            case Result.Failed<Position> failed -> {
                if (failed.fault() == Result.Fault.UNAVAILABLE) {
                    if (unansweredThrough <= backlog.nextSequence()) {
                        firstUnansweredEpoch = ports.log().lastEpochPublishedTo(partitionOfFloor());
                    }
                    unansweredThrough = Math.max(
                            unansweredThrough,
                            backlog.nextSequence() + request.batch().count());
                    lateBatches.onOwnUnanswered();
                }
                doubt = Optional.empty();
                backoff.retry(failed.detail(), () -> sendAgain(request));
            }
        }
    }

    /** A partition that has deleted what an unanswered request wrote may have forgotten the producer too, however young the evidence. */
    private void sendAgain(Request request) {
        AbsenceProof lacking = request.evidence();
        if (unansweredThrough <= backlog.nextSequence() || lifetime.isOver(lacking)) {
            send(request);
            return;
        }
        ports.log().estimateExtent(partitionOfFloor(), result -> {
            switch (result) {
                case Result.Ok<Log.Extent>(Log.Extent extent) when extent.start() <= floor.offset() -> send(request);
                case Result.Ok<Log.Extent> _ -> search();
                case Result.Failed<Log.Extent> failed when failed.fault() != Result.Fault.UNAVAILABLE -> search();
                case Result.Failed<Log.Extent> failed -> backoff.retry(failed.detail(), () -> sendAgain(request));
            }
        });
    }

    /** A broker holds to producer state that a search does not believe, and then only another id gets past it. */
    private void onOutOfSequence(String detail) {
        ports.witness().saw(CoverageMark.OUTPUT_OUT_OF_SEQUENCE);
        if (++unexplainedRefusals <= MOST_UNEXPLAINED_REFUSALS) {
            backoff.retry(detail, this::search);
        } else {
            String why = "its broker expects another sequence of producer " + producerId + " than the records show";
            block(Kind.OUT_OF_SEQUENCE, maybeWritten(), floor, why);
        }
    }

    private void onAcknowledged(Request request, Position end, long tookNanos) {
        backoff.succeeded();
        unexplainedRefusals = 0;
        everAcknowledged = true;
        progressNanos = ports.loop().nanos();
        lifetime.onUsed(request.evidence());
        sizer.onAcknowledged(tookNanos);
        doubt = Optional.empty();
        floor = end;
        topic.setFloor(partition.index(), end);
        backlog.advanceBy(request.batch().count());
        Receipt.Batch last = new Receipt.Batch(producerId, (nextKafkaSequence() - 1) & Integer.MAX_VALUE);
        long visit = watch.receipts().visitOfAnswer(unseenRestartsWhenSent);
        watch.receipts().add(new Receipt(partition, end, Optional.of(last), visit));
        noteLateCopies(end);
        proceedOnLatestCommit();
    }

    /** Once the partition has all the records that an unanswered request may hold, a {@link DuplicateMonitor} looks for that request. */
    private void noteLateCopies(Position end) {
        long sentThrough =
                unfenced.get().isPresent() ? unansweredThrough : Math.max(expectedEnd, backlog.endSequence());
        if (sentThrough > watchedThrough && backlog.nextSequence() >= sentThrough) {
            watchedThrough = sentThrough;
            watch.copies().add(new LateCopy(partition, producerId, (nextKafkaSequence() - 1) & Integer.MAX_VALUE, end));
        }
    }

    /**
     * Records that an unfenced term has never sent are not in the partition, so they need no search, however long they have waited
     * behind others. If the latest commit is too old to show that, the next one comes sooner than a search and its fence check.
     */
    private void proceedOnLatestCommit() {
        boolean neverSent = isNeverSent();
        Optional<AbsenceProof> latest = unfenced.get();
        if (neverSent && latest.isPresent()) {
            evidence = latest;
            if (commitsAreInTime && lifetime.isOver(latest.get())) {
                awaitCommit();
                return;
            }
        }
        proceed();
    }

    private boolean isNeverSent() {
        return backlog.dropPublished() && unansweredThrough <= backlog.nextSequence();
    }

    private void awaitCommit() {
        awaitingCommit = true;
        fenceCheck.whenPassed(this::onCommitCounted);
    }

    /**
     * A smaller batch from the same sequence is safe, since of all the batches that start there a broker takes one. A broker
     * judges a batch before it looks for a duplicate, so a record counts as refused only once a search has not found it.
     */
    private void onRefused(Request request, String detail) {
        watch.refreshLimit(topic);
        if (request.batch().count() > 1) {
            ports.witness().saw(CoverageMark.OUTPUT_BATCH_SPLIT);
            sizer.onRefused(request.sized());
            send(nextRequest(request.evidence()));
        } else if (refusedSequence != backlog.nextSequence()) {
            refusedSequence = backlog.nextSequence();
            search();
        } else {
            int bytes = request.batch().records().length;
            block(Kind.RECORD_REFUSED, 1, floor, "it refuses a record of " + bytes + " bytes (" + detail + ")");
        }
    }

    /** Learns from the partition itself how far it has got. */
    private void search() {
        AbsenceProof began = AbsenceProof.now(ports);
        EndSearch.run(ports, partition, producerId, floor, result -> {
            switch (result) {
                case Result.Ok<EndSearch.Found>(EndSearch.Found found) ->
                    onTrace(found.trace(), found.receipt(), began);
                case Result.Failed<EndSearch.Found> failed -> {
                    refused = failed.fault() != Result.Fault.UNAVAILABLE;
                    backoff.retry(failed.detail(), this::search);
                }
            }
        });
    }

    private void onTrace(ProducerTrace trace, Receipt receipt, AbsenceProof began) {
        int ahead =
                trace.lastSequence().isPresent() ? aheadBy(trace.lastSequence().getAsInt()) : 0;
        if (ahead > 0) {
            boolean wrapped = trace.lastSequence().getAsInt() < nextKafkaSequence();
            ports.witness()
                    .saw(wrapped ? CoverageMark.OUTPUT_FOUND_ACROSS_THE_WRAP : CoverageMark.OUTPUT_FOUND_PUBLISHED);
            backlog.advanceBy(ahead);
            watch.receipts().add(receipt);
            noteLateCopies(trace.end());
            doubt = Optional.empty();
        }
        if (ahead > 0 || trace.remembered()) {
            unexplainedRefusals = 0;
        }
        if (!resumptions.isEmpty()) {
            resumeOnceQuiet(began);
            return;
        }
        if (!trace.remembered() && trace.deletedOffsets() > 0 && hasOutlastedOneElection(trace.end())) {
            floor = new Position(floor.topicId(), floor.offset(), trace.end().leaderEpoch());
            search();
            return;
        }
        long maybeWritten = maybeWritten();
        Optional<String> lostEvidence = lostEvidence(trace);
        if (trace.remembered() && ahead < 0) {
            String detail = "it has lost the last " + -ahead + " records that it acknowledged to this worker,"
                    + " as after an unclean leader election";
            block(Kind.TAIL_LOST, maybeWritten, trace.end(), detail);
        } else if (lostEvidence.isPresent() && maybeWritten > 0) {
            long records = isSameLog(trace) ? Math.min(maybeWritten, trace.deletedOffsets()) : maybeWritten;
            block(Kind.EVIDENCE_GONE, records, trace.end(), lostEvidence.get());
        } else {
            doubt = doubt.filter(it -> it.kind() == Kind.RECORD_REFUSED || it.kind() == Kind.OUT_OF_SEQUENCE);
            floor = trace.end();
            proceedIfUnfenced(began);
        }
    }

    /**
     * Whether the floor holds under the next leader epoch too, though it cannot be seen where that began. Every request went to the
     * floor's leader. If that broker still leads, its log has not gone back. If another does, it has had none of them.
     */
    private boolean hasOutlastedOneElection(Position end) {
        return isAlone()
                && unansweredThrough > backlog.nextSequence()
                && end.topicId().equals(floor.topicId())
                && end.leaderEpoch() == floor.leaderEpoch() + 1
                && firstUnansweredEpoch == floor.leaderEpoch()
                && ports.log().lastEpochPublishedTo(partitionOfFloor()) == floor.leaderEpoch();
    }

    private Partition partitionOfFloor() {
        return new Partition(partition.topic(), partition.index(), floor.topicId());
    }

    /** Nobody but this queue can have written for a term that is not fenced. */
    private boolean isAlone() {
        return unfenced.get().filter(latest -> !lifetime.isOver(latest)).isPresent();
    }

    private long maybeWritten() {
        long end = Math.max(expectedEnd, backlog.endSequence());
        return Math.max(0, (isAlone() ? unansweredThrough : end) - backlog.nextSequence());
    }

    /** A queue that a commit may have called silent needs the check even with nothing to send, since that commit may bring more. */
    private void proceedIfUnfenced(AbsenceProof searchBegan) {
        if (!backlog.dropPublished() && !blocked) {
            proceed();
            return;
        }
        blocked = false;
        fenceCheck.whenPassed(() -> {
            lifetime.onSearchEnded(searchBegan);
            evidence = Optional.of(searchBegan.confirmed(ports));
            if (lifetime.isOver(searchBegan) && isAlone() && isNeverSent()) {
                evidence = unfenced.get();
            }
            proceed();
        });
    }

    /** Why a trace does not prove that the partition never had the backlog's records, if it does not. */
    private Optional<String> lostEvidence(ProducerTrace trace) {
        if (trace.remembered()) {
            return Optional.empty();
        }
        if (!isSameLog(trace)) {
            return Optional.of(
                    floor.topicId().contradicts(trace.end().topicId())
                            ? "the topic was deleted and created again"
                            : "its log has been cut back from offset " + floor.offset()
                                    + ", as after an unclean leader election");
        }
        String orLower = floor.leaderEpoch() == trace.end().leaderEpoch() ? "" : ", or where a new leader began,";
        return trace.deletedOffsets() == 0
                ? Optional.empty()
                : Optional.of("the broker has forgotten producer " + producerId + ", and records after offset "
                        + floor.offset() + orLower + " have been deleted or compacted");
    }

    /** Whatever was written before a batch that the trace found does not matter, wherever it went. */
    private boolean isSameLog(ProducerTrace trace) {
        return trace.lastSequence().isPresent()
                || (!floor.topicId().contradicts(trace.end().topicId())
                        && floor.offset() <= trace.end().offset());
    }

    private void block(Kind kind, long records, Position end, String detail) {
        ports.witness().saw(CoverageMark.OUTPUT_IN_DOUBT);
        refused = true;
        doubt = Optional.of(new OutputDoubt(partition, kind, producerId, backlog.nextSequence(), records, end, detail));
        backoff.succeeded();
        if (lateBatches.mayOwnArrive()) {
            watch.learnStampLimit(topic, _ -> {});
        }
        if (!blocked) {
            blocked = true;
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
            withStampLimit(_ -> awaitLateBatches(searchBegan));
        } else {
            resumeNow();
        }
    }

    private void awaitLateBatches(AbsenceProof searchBegan) {
        awaitingLateBatches = lateBatches.leftNanosAt(searchBegan.moment().nanos()) > 0;
        if (awaitingLateBatches) {
            backoff.succeeded();
            long leftNanos = lateBatches.leftNanosAt(ports.loop().nanos());
            ports.loop().schedule(Math.min(leftNanos, LATE_BATCH_INTERVAL.toNanos()), this::search);
        } else {
            resumeNow();
        }
    }

    private void resumeNow() {
        awaitingLateBatches = false;
        apply(resumptions.removeFirst());
        search();
    }

    /** The doubt may have settled itself before the operator did. Another id would then repeat what has been written since. */
    private void apply(Resumption resumption) {
        doubt = Optional.empty();
        if (backlog.nextSequence() <= resumption.nextSequence()) {
            ports.witness().saw(CoverageMark.OUTPUT_RESUMED);
            backlog.advanceBy(resumption.nextSequence() - backlog.nextSequence());
            producerId = resumption.producerId();
            unexplainedRefusals = 0;
            floor = resumption.floor();
        }
    }

    /** How many of the backlog's records the partition has. It is negative if the partition lacks earlier ones. */
    private int aheadBy(int lastSequence) {
        // Sequences have 31 bits, so this extends the sign of their difference.
        return (lastSequence + 1 - nextKafkaSequence()) << 1 >> 1;
    }

    private int nextKafkaSequence() {
        return (int) ((ports.log().firstSequence() + backlog.nextSequence()) & Integer.MAX_VALUE);
    }
}
