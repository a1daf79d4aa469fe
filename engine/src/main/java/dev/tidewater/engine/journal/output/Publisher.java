package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Publishes the outputs of one term's counted commits. Several may be at it for the same term, such as a zombie and its
 * finisher: they send the same records under the same sequence numbers, and the broker takes each number once.
 */
public final class Publisher {
    private static final int MAX_STUCK_OUTPUTS = 16;

    /** A batch for a commit to carry again, and the commit that it began in. */
    public record Carried(long origin, OutputBatch batch) {}

    /** A commit with batches left, and the commits after it that wait only for those. */
    private static final class Unpublished {
        final List<Runnable> waiters = new ArrayList<>();
        long lastCommit;
        int batchesLeft;

        Unpublished(long commit, int batches) {
            this.lastCommit = commit;
            this.batchesLeft = batches;
        }
    }

    private final Ports ports;
    private final long producerId;
    private final OutputWatch watch;
    private final TimeInquiry time;
    private final Stamps stamps = new Stamps();
    private final FenceCheck fenceCheck;
    private final Runnable onProgress;
    private final Map<Partition, PartitionQueue> queues = new LinkedHashMap<>();
    private final Map<String, BatchPacer> pacers = new LinkedHashMap<>();
    private final NavigableMap<Long, Unpublished> unpublished = new TreeMap<>();
    private Optional<AbsenceProof> unfenced = Optional.empty();
    private boolean journalIsWaived;
    private BooleanSupplier floorsAreFirm = () -> unfenced.isPresent() && !journalIsWaived;
    private long publishedThrough;

    /** Somebody waits for the commits before this one, so they are not paced. */
    private long awaitedBefore;

    private long backlogBytes;
    private long backlogBatches;
    private long backlogRecords;
    private ToLongFunction<Partition> firstHeldCommit = _ -> Long.MAX_VALUE;

    private Publisher(
            Ports ports,
            Partition journal,
            long producerId,
            OutputWatch watch,
            FenceCheck fenceCheck,
            Runnable onProgress) {
        this.ports = ports;
        this.producerId = producerId;
        this.watch = watch;
        this.time = new TimeInquiry(ports, journal);
        this.fenceCheck = fenceCheck;
        this.onProgress = onProgress;
    }

    /** For the term itself. */
    public static Publisher ofOwnTerm(
            Ports ports,
            Partition journal,
            long producerId,
            OutputWatch watch,
            FenceCheck fenceCheck,
            Runnable onProgress) {
        return new Publisher(ports, journal, producerId, watch, fenceCheck, onProgress);
    }

    /** For a fenced term, which may have published any prefix of the commits that it is given. */
    public static Publisher ofFencedTerm(Ports ports, Partition journal, long producerId, FenceCheck leadership) {
        return new Publisher(ports, journal, producerId, new OutputWatch(ports), leadership, () -> {});
    }

    /** For a fenced term: says whether its earlier publishers kept to the rule in {@link Floors}. */
    public void trustFloorsIf(BooleanSupplier areFirm) {
        floorsAreFirm = areFirm;
    }

    /** @see OutputTopic#markAsInput */
    public void markAsInput(String topic) {
        watch.topic(topic).markAsInput();
    }

    /** Has the batches for a topic go through a {@link BatchPacer}. */
    public void pace(String topic, LongSupplier nanosPerBatch, long fullBytes) {
        pacers.put(topic, new BatchPacer(ports.loop(), nanosPerBatch, fullBytes, this::pass));
    }

    /** Says that nobody else had published for the term by a time, which spares the commits added next a search. */
    public void wasUnfencedAt(AbsenceProof evidence) {
        unfenced = journalIsWaived ? unfenced : Optional.of(evidence.confirmed(ports));
        queues.values().forEach(queue -> queue.publisher().onCommitCounted());
    }

    /** Commits count without being written from now on, so they no longer show that no finisher has been at work. */
    public void onJournalWaived() {
        journalIsWaived = true;
        time.onJournalLost();
    }

    public void add(Commit commit) {
        long number = commit.number();
        Unpublished entry = new Unpublished(number, commit.outputs().size());
        unpublished.put(number, entry);
        for (OutputBatch batch : commit.outputs()) {
            add(number, batch, () -> {
                if (--entry.batchesLeft == 0) {
                    onFinished(number, entry);
                }
            });
        }
        if (commit.outputs().isEmpty()) {
            onFinished(number, entry);
        }
        pacers.values().forEach(BatchPacer::sendDue);
    }

    /** Adds a batch that {@link #whenPublished} knows nothing of. Each partition's must come in order. */
    void add(long commit, OutputBatch batch, Runnable onPublished) {
        count(batch, 1);
        PartitionQueue queue = queueOf(batch.partition());
        queue.add(commit, batch, () -> {
            count(batch, -1);
            onPublished.run();
        });
        offer(queue);
    }

    private void offer(PartitionQueue queue) {
        BatchPacer pacer = pacers.get(queue.publisher().partition().topic());
        if (pacer == null) {
            pass(queue);
        } else if (queue.holdsAnyBefore(firstHeldCommitOf(queue))) {
            pacer.offer(queue, queue.holdsAnyBefore(awaitedBefore));
        }
    }

    private void pass(PartitionQueue queue) {
        queue.passBefore(firstHeldCommitOf(queue));
    }

    private long firstHeldCommitOf(PartitionQueue queue) {
        return firstHeldCommit.applyAsLong(queue.publisher().partition());
    }

    /** From now on it sends a partition nothing of the commit that this function gives, or of a later one. */
    public void holdFrom(ToLongFunction<Partition> commit) {
        firstHeldCommit = commit;
    }

    /** Says that the function of {@link #holdFrom} may give later commits. */
    public void onHoldsNarrowed() {
        offerAll();
    }

    private void offerAll() {
        queues.values().stream().filter(PartitionQueue::holdsAny).toList().forEach(this::offer);
        pacers.values().forEach(BatchPacer::sendDue);
    }

    /** The next batch of each partition that waits only for a hold, or for its pacer. */
    public List<Carried> heldHeads() {
        return queues.values().stream()
                .flatMap(queue -> queue.heldHead().stream())
                .toList();
    }

    /** Gives a floor to a partition's batches, all of which must have been held. */
    public void setFloor(Partition partition, Position floor) {
        queueOf(partition).setFloor(floor);
    }

    /** Says, before any commit is added, where a partition's records will end. A doubt then covers those still to come. */
    void expectThrough(Partition partition, long endSequence) {
        queueOf(partition).publisher().expectThrough(endSequence);
    }

    /**
     * All records that are not known to be published, mostly in one batch for each partition.
     *
     * @param holdStarts the commits at which holds begin
     */
    public List<Carried> unpublishedOutputs(NavigableSet<Long> holdStarts) {
        return queues.values().stream()
                .flatMap(queue -> queue.joined(holdStarts).stream())
                .toList();
    }

    /** The partitions that may lack outputs of the commits before one. */
    public PartitionSet unpublishedBefore(long commit) {
        return PartitionSet.of(publishersBefore(commit).map(PartitionPublisher::partition));
    }

    /** The longest that any of those has taken nothing that it was sent. */
    public long stuckNanosBefore(long commit) {
        long now = ports.loop().nanos();
        return publishersBefore(commit)
                .mapToLong(each -> each.stuckNanos(now))
                .max()
                .orElse(0);
    }

    long backlogBatches() {
        return backlogBatches;
    }

    public long backlogRecords() {
        return backlogRecords;
    }

    /** Only a term whose journal takes no more commits is resumed. Give them in the order in which they were logged. */
    public void resume(Resumption resumption) {
        queueOf(resumption.partition()).publisher().resume(resumption);
    }

    /** Runs an action once the outputs of all commits added so far are in their topics. Those wait for no pacer from now on. */
    public void whenPublished(Runnable action) {
        if (unpublished.isEmpty()) {
            action.run();
        } else {
            Unpublished last = unpublished.lastEntry().getValue();
            last.waiters.add(action);
            awaitedBefore = last.lastCommit + 1;
            if (!pacers.isEmpty()) {
                offerAll();
            }
        }
    }

    public OwnReceipts receipts() {
        return watch.receipts();
    }

    public OwnCopies copies() {
        return watch.copies();
    }

    public long publishedThrough() {
        return publishedThrough;
    }

    public long backlogBytes() {
        return backlogBytes;
    }

    public long backlogBytes(Partition partition) {
        PartitionQueue queue = queues.get(partition);
        return queue == null ? 0 : queue.bytes();
    }

    /** A wait that ends by itself comes last, since for minutes it would hide a partition that needs an operator. */
    public Optional<Problem> problem() {
        return time.problem()
                .or(() -> publishers()
                        .flatMap(queue -> queue.problem().stream())
                        .min(Comparator.comparing(problem -> problem.is(OutputProblem.OUTPUT_RESUMING))));
    }

    public List<OutputDoubt> doubts() {
        return publishers().flatMap(queue -> queue.doubt().stream()).toList();
    }

    /** The partitions that have taken nothing for this long, or a few of them. */
    public List<Partition> stuckOutputs(Duration atLeast) {
        long now = ports.loop().nanos();
        return publishers()
                .filter(queue -> queue.stuckNanos(now) > atLeast.toNanos())
                .limit(MAX_STUCK_OUTPUTS)
                .map(PartitionPublisher::partition)
                .toList();
    }

    public boolean isAnyOutputRefused() {
        return publishers().anyMatch(PartitionPublisher::isRefused);
    }

    /** For a commit of the term itself. */
    public List<Partition> silentOutputs() {
        List<Partition> silent = new ArrayList<>();
        for (PartitionQueue queue : queues.values()) {
            if (queue.publisher().isSilent()) {
                silent.add(queue.publisher().partition());
            }
        }
        return silent;
    }

    /** Says, after the last commit has been added or expected, that no batch of an earlier publisher can still reach a partition. */
    public void onOthersSilent(Partition partition) {
        queueOf(partition).publisher().onOthersSilent();
    }

    private Stream<PartitionPublisher> publishers() {
        return queues.values().stream().map(PartitionQueue::publisher);
    }

    private Stream<PartitionPublisher> publishersBefore(long commit) {
        return queues.values().stream()
                .filter(queue -> queue.hasAnyBefore(commit))
                .map(PartitionQueue::publisher);
    }

    private PartitionQueue queueOf(Partition partition) {
        return queues.computeIfAbsent(
                partition,
                _ -> new PartitionQueue(new PartitionPublisher(
                        ports,
                        partition,
                        producerId,
                        watch,
                        time,
                        stamps,
                        fenceCheck,
                        () -> unfenced,
                        () -> floorsAreFirm.getAsBoolean())));
    }

    private void count(OutputBatch batch, long sign) {
        backlogBytes += sign * batch.records().length;
        backlogRecords += sign * batch.count();
        backlogBatches += sign;
    }

    private void onFinished(long commit, Unpublished done) {
        unpublished.remove(commit);
        Map.Entry<Long, Unpublished> earlier = unpublished.lowerEntry(commit);
        if (earlier == null) {
            publishedThrough = done.lastCommit;
            done.waiters.forEach(Runnable::run);
            onProgress.run();
        } else {
            earlier.getValue().lastCommit = done.lastCommit;
            earlier.getValue().waiters.addAll(done.waiters);
        }
    }
}
