package dev.tidewater.engine.commit;

import dev.tidewater.engine.commit.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.OutputDoubt.Kind;
import dev.tidewater.engine.protocol.Resumption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Publishes one term's records to one partition. Only one request is in flight, because a broker that does not know the
 * producer takes any sequence, and would let a second batch overtake the first and shut it out.
 *
 * <p>A broker that has forgotten the producer also takes a batch twice. So a batch leaves only on {@link Evidence} that the
 * partition lacks it, and bears that evidence's time as its stamp. The topic refuses a stamp long before any copy is old enough to
 * be forgotten, wherever the batch was held up. The evidence is a commit that counted, or a search followed by a {@link FenceCheck},
 * since an operator may have told a successor to go on without the batch. A search that proves nothing either way is a doubt. The
 * queue then sends nothing, and searches again until the partition or an operator settles it.
 */
final class OutputQueue {
    /** A batch may leave on evidence that is about to lapse, wait in the Kafka client, and then spend ten seconds on its way. */
    private static final Duration LATE_BATCH_WAIT = Duration.ofNanos(
                    EvidenceLifetime.USUAL_NANOS + Log.MAX_PUBLISH_WAIT_NANOS)
            .plusSeconds(10);

    private static final Duration DOUBT_INTERVAL = Duration.ofSeconds(1);

    private record Request(BatchSizer.Sized sized, Evidence evidence) {
        OutputBacklog.Batch batch() {
            return sized.batch();
        }
    }

    private final Ports ports;
    private final Partition partition;
    private final OutputWatch watch;
    private final OutputTopic topic;
    private final TimeInquiry time;
    private final FenceCheck fenceCheck;
    private final Supplier<Optional<Evidence>> unfenced;
    private final EvidenceLifetime lifetime;
    private final Backoff backoff;
    private final OutputBacklog backlog = new OutputBacklog();
    private final BatchSizer sizer;
    private final Deque<Resumption> resumptions = new ArrayDeque<>();
    private long producerId;

    /** No record of the backlog has been written before this, by anybody. */
    private Position floor = Position.BEGINNING;

    /** The records before this sequence may have been written by requests that were never answered. */
    private long unansweredThrough;

    /** Where a fenced term's records end, if they are added a few at a time. */
    private long expectedEnd;

    /** Until then a batch of this queue that was never answered may still arrive. */
    private long ownQuietNanos;

    /** The same for the term's other publishers. */
    private long othersQuietNanos;

    /** Whether the last commit counted soon enough to be evidence. */
    private boolean commitsAreInTime = true;

    private boolean awaitingCommit;
    private long refusedSequence = -1;
    private Optional<Evidence> evidence = Optional.empty();
    private Optional<OutputDoubt> doubt = Optional.empty();
    private boolean blocked;
    private boolean awaitingLateBatches;
    private boolean everAcknowledged;
    private boolean begun;
    private boolean refused;
    private long progressNanos;
    private boolean busy;

    /** @param unfenced when the term was last known to have no other publisher, if this is its own */
    OutputQueue(
            Ports ports,
            Partition partition,
            long producerId,
            OutputWatch watch,
            TimeInquiry time,
            FenceCheck fenceCheck,
            Supplier<Optional<Evidence>> unfenced) {
        this.ports = ports;
        this.partition = partition;
        this.producerId = producerId;
        this.watch = watch;
        this.topic = watch.topic(partition.topic());
        this.time = time;
        this.fenceCheck = fenceCheck;
        this.unfenced = unfenced;
        this.lifetime = new EvidenceLifetime(ports.loop());
        this.ownQuietNanos = ports.loop().nanos();
        this.backoff = new Backoff(ports.loop());
        this.sizer = new BatchSizer(backlog, batch -> ports.log().tightBytes(batch.count(), batch.records()));
    }

    void add(OutputBatch batch, Runnable onPublished) {
        backlog.add(batch, onPublished);
        evidence = unfenced.get();
        if (busy && !everAcknowledged) {
            ports.witness().saw(Rare.BATCH_WAITED_FOR_THE_FIRST);
        }
        if (!busy) {
            busy = true;
            // Batches that were expected are one backlog, of which the queue has had no room to see the rest.
            floor = expectedEnd > 0 && begun ? floor : batch.floor();
            othersQuietNanos = expectedEnd > 0 ? othersQuietNanos : quietNanosFromNow();
            begun = true;
            progressNanos = ports.loop().nanos();
            evidence.ifPresent(lifetime::onUsed);
            proceed();
        }
    }

    void expectThrough(long endSequence) {
        expectedEnd = endSequence;
        othersQuietNanos = quietNanosFromNow();
    }

    Optional<OutputBatch> unpublished() {
        return backlog.joined();
    }

    /** A commit is evidence for every partition, whether or not it has outputs for it. */
    void onCommitCounted() {
        Optional<Evidence> latest = unfenced.get();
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

    Optional<String> problem() {
        return backoff.problem()
                .map(why -> "cannot publish to " + partition + ": " + why)
                .or(() -> doubt().map(OutputDoubt::describe))
                .or(() -> awaitingLateBatches ? Optional.of(describeWait()) : Optional.empty());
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
        return "resumes publishing to " + partition + " within " + LATE_BATCH_WAIT.toSeconds()
                + " s, when no earlier request can still arrive; there is nothing to do";
    }

    Partition partition() {
        return partition;
    }

    /** Whether it has no batch on its way, and will send none before it has begun and passed another fence check. */
    boolean isSilent() {
        return blocked && ports.loop().nanos() >= ownQuietNanos;
    }

    void onOthersSilent() {
        othersQuietNanos = ownQuietNanos;
    }

    private long quietNanosFromNow() {
        return ports.loop().nanos() + LATE_BATCH_WAIT.toNanos();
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

    private Request nextRequest(Evidence lacking) {
        return new Request(sizer.next(topic.maxBatchBytes()), lacking);
    }

    private void send(Request request) {
        if (lifetime.isOver(request.evidence())) {
            ports.witness().saw(Rare.OUTPUT_SOUGHT_AFTER_A_LONG_WAIT);
            search();
            return;
        }
        if (ports.log().isTimeInDoubt()) {
            time.whenLearnt(this::search);
            return;
        }
        long sentNanos = ports.loop().nanos();
        ports.log()
                .publish(
                        partition,
                        producerId,
                        nextKafkaSequence(),
                        request.batch().count(),
                        request.batch().records(),
                        request.sized().compression(),
                        request.evidence().brokerMillis(),
                        result -> onAnswer(request, result, ports.loop().nanos() - sentNanos));
    }

    private void onAnswer(Request request, Result<Position> result, long tookNanos) {
        refused = result instanceof Result.Failed<Position> failed && failed.fault() != Result.Fault.UNAVAILABLE;
        switch (result) {
            case Result.Ok<Position>(Position end) -> onAcknowledged(request, end, tookNanos);
            case Result.Failed<Position> failed
            when failed.fault() == Result.Fault.OUT_OF_SEQUENCE -> {
                ports.witness().saw(Rare.OUTPUT_OUT_OF_SEQUENCE);
                backoff.retry(failed.detail(), this::search);
            }
            case Result.Failed<Position> failed
            when failed.fault() == Result.Fault.BATCH_REFUSED -> onRefused(request, failed.detail());
            case Result.Failed<Position> failed
            when failed.fault() == Result.Fault.STAMP_REFUSED -> {
                // Only new evidence justifies a new stamp, however young the old seems by this machine's clocks.
                doubt = Optional.empty();
                backoff.retry(failed.detail(), this::search);
            }
            case Result.Failed<Position> failed -> {
                if (failed.fault() == Result.Fault.UNAVAILABLE) {
                    unansweredThrough = Math.max(
                            unansweredThrough,
                            backlog.nextSequence() + request.batch().count());
                    ownQuietNanos = quietNanosFromNow();
                }
                doubt = Optional.empty();
                backoff.retry(failed.detail(), () -> send(request));
            }
        }
    }

    private void onAcknowledged(Request request, Position end, long tookNanos) {
        backoff.succeeded();
        everAcknowledged = true;
        progressNanos = ports.loop().nanos();
        lifetime.onUsed(request.evidence());
        sizer.onAcknowledged(tookNanos);
        doubt = Optional.empty();
        floor = end;
        topic.setFloor(partition.index(), end);
        backlog.advanceBy(request.batch().count());
        Receipt.Batch last = new Receipt.Batch(producerId, (nextKafkaSequence() - 1) & Integer.MAX_VALUE);
        watch.receipts().add(new Receipt(partition, end, Optional.of(last)));
        proceedOnLatestCommit();
    }

    /**
     * Records that an unfenced term has never sent are not in the partition, so they need no search, however long they have waited
     * behind others. If the latest commit is too old to show that, the next one comes sooner than a search and its fence check.
     */
    private void proceedOnLatestCommit() {
        boolean neverSent = backlog.dropPublished() && unansweredThrough <= backlog.nextSequence();
        Optional<Evidence> latest = unfenced.get();
        if (neverSent && latest.isPresent()) {
            evidence = latest;
            if (commitsAreInTime && lifetime.isOver(latest.get())) {
                awaitingCommit = true;
                fenceCheck.whenPassed(this::onCommitCounted);
                return;
            }
        }
        proceed();
    }

    /**
     * A smaller batch from the same sequence is safe, since of all the batches that start there a broker takes one. A broker
     * judges a batch before it looks for a duplicate, so a record counts as refused only once a search has not found it.
     */
    private void onRefused(Request request, String detail) {
        watch.refreshLimit(topic);
        if (request.batch().count() > 1) {
            ports.witness().saw(Rare.OUTPUT_BATCH_SPLIT);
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
        Evidence began = Evidence.now(ports);
        ports.log().traceProducer(partition, producerId, floor, result -> {
            switch (result) {
                case Result.Ok<ProducerTrace>(ProducerTrace trace) -> onTrace(trace, began);
                case Result.Failed<ProducerTrace> failed -> {
                    refused = failed.fault() != Result.Fault.UNAVAILABLE;
                    backoff.retry(failed.detail(), this::search);
                }
            }
        });
    }

    private void onTrace(ProducerTrace trace, Evidence began) {
        int ahead =
                trace.lastSequence().isPresent() ? aheadBy(trace.lastSequence().getAsInt()) : 0;
        if (ahead > 0) {
            boolean wrapped = trace.lastSequence().getAsInt() < nextKafkaSequence();
            ports.witness().saw(wrapped ? Rare.OUTPUT_FOUND_ACROSS_THE_WRAP : Rare.OUTPUT_FOUND_PUBLISHED);
            backlog.advanceBy(ahead);
            watch.receipts().add(new Receipt(partition, trace.end(), Optional.empty()));
            doubt = Optional.empty();
        }
        if (!resumptions.isEmpty()) {
            resumeOnceQuiet(began);
            return;
        }
        // Nobody but this queue can have written for a term that is not fenced.
        Optional<Evidence> alone = unfenced.get().filter(latest -> !lifetime.isOver(latest));
        long end = Math.max(expectedEnd, backlog.endSequence());
        long maybeWritten = Math.max(0, (alone.isPresent() ? unansweredThrough : end) - backlog.nextSequence());
        Optional<String> lostEvidence = lostEvidence(trace);
        if (trace.remembered() && ahead < 0) {
            String detail = "it has lost the last " + -ahead + " records that it acknowledged to this worker,"
                    + " as after an unclean leader election";
            block(Kind.TAIL_LOST, maybeWritten, trace.end(), detail);
        } else if (lostEvidence.isPresent() && maybeWritten > 0) {
            long records = isSameLog(trace) ? Math.min(maybeWritten, trace.deletedOffsets()) : maybeWritten;
            block(Kind.EVIDENCE_GONE, records, trace.end(), lostEvidence.get());
        } else {
            doubt = doubt.filter(it -> it.kind() == Kind.RECORD_REFUSED);
            floor = trace.end();
            proceedIfUnfenced(began);
        }
    }

    /** A queue that a commit may have called silent needs the check even with nothing to send, since that commit may bring more. */
    private void proceedIfUnfenced(Evidence searchBegan) {
        if (!backlog.dropPublished() && !blocked) {
            proceed();
            return;
        }
        blocked = false;
        fenceCheck.whenPassed(() -> {
            lifetime.onSearchEnded(searchBegan);
            evidence = Optional.of(searchBegan.confirmed(ports));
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
        ports.witness().saw(Rare.OUTPUT_IN_DOUBT);
        refused = true;
        doubt = Optional.of(new OutputDoubt(partition, kind, producerId, backlog.nextSequence(), records, end, detail));
        backoff.succeeded();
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
    private void resumeOnceQuiet(Evidence searchBegan) {
        Resumption next = resumptions.getFirst();
        boolean leavesAGap = next.nextSequence() > backlog.nextSequence()
                || (next.nextSequence() == backlog.nextSequence() && next.producerId() != producerId);
        long quietFromNanos = Math.max(ownQuietNanos, othersQuietNanos);
        awaitingLateBatches = leavesAGap && searchBegan.moment().nanos() < quietFromNanos;
        if (awaitingLateBatches) {
            backoff.succeeded();
            ports.loop().schedule(Math.max(0, quietFromNanos - ports.loop().nanos()), this::search);
        } else {
            apply(resumptions.removeFirst());
            search();
        }
    }

    /** The doubt may have settled itself before the operator did. Another id would then repeat what has been written since. */
    private void apply(Resumption resumption) {
        doubt = Optional.empty();
        if (backlog.nextSequence() <= resumption.nextSequence()) {
            ports.witness().saw(Rare.OUTPUT_RESUMED);
            backlog.advanceBy(resumption.nextSequence() - backlog.nextSequence());
            producerId = resumption.producerId();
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
