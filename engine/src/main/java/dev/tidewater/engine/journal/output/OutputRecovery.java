package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.BacklogNotes;
import dev.tidewater.engine.journal.CommitSequence;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a publisher the outputs that a fenced term's journal does not show to be published, in bounded memory.
 *
 * <p>They are usually few, and are kept while the journal is read up to the fence. Those that do not fit, or that are held back,
 * stay in the journal, which is read again for a partition whenever that can take more. So no partition waits for another.
 */
public final class OutputRecovery {
    /** The memory that a controller's finishers share. */
    public interface Budget {
        /** How much one may hold just now, besides one batch for each partition. */
        long roomBytes();

        /** Whether all together hold too much. One commit each can come to that, since a commit may carry a whole backlog. */
        boolean isExhausted();
    }

    /** What a batch takes in memory besides its records. */
    private static final int OVERHEAD_BYTES = 256;

    /** No worker can have held this many records unpublished, and sequences that are much further apart cannot be compared. */
    private static final long MAX_UNPUBLISHED_RECORDS = 1 << 29;

    private static final Duration TURN_INTERVAL = Duration.ofMillis(250);

    /** @param origin the commit that it began in, which is an earlier one if it is carried */
    private record Journaled(long commit, long origin, OutputBatch batch) {
        long bytes() {
            return (long) OVERHEAD_BYTES + batch.records().length;
        }
    }

    /** The records for one partition that the publisher has not been given. */
    private static final class Remainder {
        long nextSequence;
        long endSequence;
        long lastCommit;
        long publishedThrough;

        /** The next batch began in this commit, or in a later one. */
        long nextOrigin;

        /** The next batch is not before this. */
        RecoveryPoint cursor;

        Remainder(long nextSequence, RecoveryPoint cursor) {
            this.nextSequence = nextSequence;
            this.cursor = cursor;
        }
    }

    private final Ports ports;
    private final Partition journal;
    private final Term term;
    private final RecoveryPoint from;
    private final Publisher publisher;
    private final RecoveredHolds holds;
    private final Budget budget;

    private final Deque<Journaled> kept = new ArrayDeque<>();
    private final Map<Partition, Remainder> remainders = new LinkedHashMap<>();
    private long keptBytes;
    private long publishedThrough;

    /** For each partition, the last commit whose batch there was no room to keep. */
    private final Map<Partition, Long> forgottenThrough = new HashMap<>();

    private List<Partition> silentOutputs = List.of();
    private long endOffset;

    /** Present from the fence until all is published. */
    private Optional<Runnable> onPublished = Optional.empty();

    private boolean isScheduledOrReading;
    private boolean awaitsTurn;
    private boolean isCutShort;
    private Optional<String> readProblem = Optional.empty();

    public OutputRecovery(
            Ports ports,
            Partition journal,
            Term term,
            RecoveryPoint from,
            Publisher publisher,
            RecoveredHolds holds,
            Budget budget) {
        this.ports = ports;
        this.journal = journal;
        this.term = term;
        this.from = from;
        this.publisher = publisher;
        this.holds = holds;
        this.budget = budget;
    }

    /** Takes each commit that counted, from the recovery point on. */
    public void onCommit(Commit commit) {
        holds.onCommit(commit);
        silentOutputs = commit.silentOutputs();
        publishedThrough = Math.max(publishedThrough, commit.publishedThrough());
        commit.backlog().flatMap(BacklogNotes::published).ifPresent(this::onPartlyPublished);
        for (Journaled each : batchesOf(commit)) {
            OutputBatch batch = each.batch();
            Remainder remainder =
                    remainders.computeIfAbsent(batch.partition(), _ -> new Remainder(batch.firstSequence(), from));
            remainder.endSequence = batch.endSequence();
            remainder.lastCommit = commit.number();
            kept.add(each);
            keptBytes += each.bytes();
        }
        while (!kept.isEmpty() && (isPublished(kept.getFirst()) || keptBytes > budget.roomBytes())) {
            Journaled oldest = kept.removeFirst();
            keptBytes -= oldest.bytes();
            forgottenThrough.put(oldest.batch().partition(), oldest.commit());
        }
    }

    /** Says, after the last commit, that an earlier finisher is done with all other partitions. */
    public void limitTo(PartitionSet unfinished) {
        remainders.keySet().removeIf(partition -> !unfinished.contains(partition));
    }

    /**
     * Publishes what is left, once the fence has been read.
     *
     * @param isFirst whether the fence is this finisher's own. Otherwise an earlier one may have sent batches
     */
    public void finish(long fenceOffset, boolean isFirst, Runnable then) {
        endOffset = fenceOffset;
        onPublished = Optional.of(then);
        remainders.entrySet().removeIf(each -> isPublished(each.getKey(), each.getValue().lastCommit));
        Set<Partition> keptWhole = new HashSet<>();
        remainders.forEach((partition, remainder) -> {
            if (isPublished(partition, forgottenThrough.getOrDefault(partition, 0L))) {
                keptWhole.add(partition);
            }
            if (!keptWhole.contains(partition) || holds.isHeld(partition, remainder.lastCommit)) {
                publisher.expectThrough(partition, remainder.endSequence);
            }
        });
        for (Journaled each : kept) {
            if (keptWhole.contains(each.batch().partition()) && !offer(each, true)) {
                keptWhole.remove(each.batch().partition());
            }
        }
        kept.clear();
        keptBytes = 0;
        if (isFirst) {
            silentOutputs.forEach(publisher::onOthersSilent);
        }
        proceed();
    }

    /** Is to be called when a hold may have ended. */
    public void proceedSoon() {
        proceedAfter(Duration.ZERO);
    }

    /** The partitions that may lack outputs of the commits before one. */
    public PartitionSet unpublishedBefore(long commit) {
        Stream<Partition> notGiven = remainders.entrySet().stream()
                .filter(each -> each.getValue().nextOrigin < commit)
                .map(Map.Entry::getKey);
        return publisher.unpublishedBefore(commit).union(PartitionSet.of(notGiven));
    }

    /** An upper bound. */
    public long unpublishedRecords() {
        return publisher.backlogRecords()
                + remainders.values().stream()
                        .mapToLong(remainder -> remainder.endSequence - remainder.nextSequence)
                        .sum();
    }

    public boolean needsTheJournal() {
        return !remainders.isEmpty();
    }

    /** Whether the journal has lost commits since it was first read. */
    public boolean isCutShort() {
        return isCutShort;
    }

    public long heldBytes() {
        return keptBytes + publisher.backlogBytes() + OVERHEAD_BYTES * publisher.backlogBatches();
    }

    public Optional<Problem> problem() {
        return awaitsTurn
                ? Optional.of(JobProblem.FAILOVER_QUEUED.of(
                        journal, "has no memory for more unpublished outputs until other failovers have got on"))
                : readProblem.map(
                        why -> KafkaProblem.KAFKA_UNAVAILABLE.of(journal, "cannot read " + journal + ": " + why));
    }

    private void onPartlyPublished(BacklogNotes.Published published) {
        remainders.forEach((partition, remainder) -> {
            if (!published.except().contains(partition)) {
                remainder.publishedThrough = published.throughCommit();
            }
        });
        kept.removeIf(this::isPublished);
        keptBytes = kept.stream().mapToLong(Journaled::bytes).sum();
    }

    private boolean isPublished(Journaled each) {
        return isPublished(each.batch().partition(), each.commit());
    }

    private boolean isPublished(Partition partition, long commit) {
        Remainder remainder = remainders.get(partition);
        return remainder == null || commit <= Math.max(publishedThrough, remainder.publishedThrough);
    }

    private static List<Journaled> batchesOf(Commit commit) {
        List<Long> origins = commit.backlog().orElse(BacklogNotes.NONE).carriedFrom();
        return IntStream.range(0, commit.outputs().size())
                .mapToObj(i -> new Journaled(
                        commit.number(),
                        i < origins.size() ? origins.get(i) : commit.number(),
                        commit.outputs().get(i)))
                .toList();
    }

    /** Gives the publisher a batch if it lacks it and may have it. Returns whether the partition can go on to the next. */
    private boolean offer(Journaled each, boolean hasRoom) {
        OutputBatch batch = each.batch();
        Remainder remainder = remainders.get(batch.partition());
        if (remainder == null) {
            return false;
        }
        if (isPublished(each)
                || holds.precedesUnsent(batch)
                || batch.endSequence() <= remainder.nextSequence
                || remainder.endSequence - batch.endSequence() >= MAX_UNPUBLISHED_RECORDS) {
            return true;
        }
        remainder.nextSequence = batch.firstSequence();
        remainder.nextOrigin = each.origin();
        if (holds.isHeld(batch.partition(), each.origin())) {
            ports.witness().saw(CoverageMark.FINISHER_HELD_OUTPUTS);
            return false;
        }
        if (!hasRoom) {
            return false;
        }
        remainder.nextSequence = batch.endSequence();
        if (remainder.nextSequence == remainder.endSequence) {
            remainders.remove(batch.partition());
        }
        publisher.add(each.origin(), holds.withFloor(batch), this::proceedSoon);
        return remainders.containsKey(batch.partition());
    }

    /** A partition may hold as much as is still free, so one that takes nothing always leaves room for the others. */
    private boolean hasRoomFor(Partition partition) {
        long ownBytes = publisher.backlogBytes(partition);
        return ownBytes == 0 || ownBytes < budget.roomBytes() - heldBytes();
    }

    private void proceedAfter(Duration delay) {
        if (!isScheduledOrReading) {
            isScheduledOrReading = true;
            ports.loop().schedule(delay, () -> {
                isScheduledOrReading = false;
                proceed();
            });
        }
    }

    private void proceed() {
        if (onPublished.isEmpty() || isScheduledOrReading || isCutShort) {
            return;
        }
        Map<Partition, Remainder> ready = new LinkedHashMap<>(remainders);
        ready.entrySet()
                .removeIf(each -> publisher.backlogBytes(each.getKey()) > 0
                        || holds.isHeld(each.getKey(), each.getValue().nextOrigin));
        awaitsTurn = !ready.isEmpty() && budget.isExhausted();
        if (awaitsTurn) {
            proceedAfter(TURN_INTERVAL);
        } else if (!ready.isEmpty()) {
            new Rereading(ready).start();
        } else if (remainders.isEmpty() && publisher.backlogBatches() == 0) {
            Runnable then = onPublished.get();
            onPublished = Optional.empty();
            then.run();
        }
    }

    /** Reads on for some partitions, until each is done, is held back or has no more room. */
    private final class Rereading implements LogScan.Visitor<JournalRecord> {
        private final Map<Partition, Remainder> taking;
        private final RecoveryPoint start;
        private final CommitSequence commits;

        Rereading(Map<Partition, Remainder> taking) {
            this.taking = taking;
            this.start = taking.values().stream()
                    .map(remainder -> remainder.cursor)
                    .min(Comparator.comparingLong(RecoveryPoint::commit))
                    .orElseThrow();
            this.commits = new CommitSequence(term, start.commit(), ports.witness());
        }

        void start() {
            isScheduledOrReading = true;
            LogScan.start(ports, journal, JournalRecord.FORMAT, start.seekOffset(), this);
        }

        @Override
        public boolean onRecord(long offset, JournalRecord record) {
            readProblem = Optional.empty();
            if (offset >= endOffset || commits.isBeyondAGap(record)) {
                cutShort("it has lost its tail");
                return false;
            }
            if (budget.isExhausted()) {
                taking.clear();
            }
            commits.accept(record).ifPresent(commit -> take(commit, offset));
            if (taking.isEmpty()) {
                isScheduledOrReading = false;
                proceedSoon();
            }
            return !taking.isEmpty();
        }

        private void take(Commit commit, long offset) {
            for (Journaled each : batchesOf(commit)) {
                Partition partition = each.batch().partition();
                Remainder remainder = taking.get(partition);
                if (remainder != null && commit.number() >= remainder.cursor.commit()) {
                    remainder.cursor = new RecoveryPoint(commit.number(), offset);
                    if (!offer(each, hasRoomFor(partition))) {
                        taking.remove(partition);
                    }
                }
            }
        }

        @Override
        public void onTrouble(String detail) {
            readProblem = Optional.of(detail);
        }

        @Override
        public void onTrimmed() {
            cutShort("it has been trimmed, by a later controller or by something else");
        }

        private void cutShort(String why) {
            isCutShort = true;
            readProblem = Optional.of(why);
        }
    }
}
