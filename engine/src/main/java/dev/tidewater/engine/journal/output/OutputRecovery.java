package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.journal.CommitSequence;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives a publisher the outputs that a fenced term's journal does not show to be published, in bounded memory.
 *
 * <p>They are usually few, and are kept while the journal is read up to the fence. But one blocked partition makes the outputs
 * of all later commits look unpublished. If they do not fit, the journal is read a second time, no faster than the publisher
 * gets rid of them.
 */
public final class OutputRecovery {
    /** The memory that a controller's finishers share. */
    public interface Budget {
        /** How much one may hold just now, besides one commit's outputs. */
        long roomBytes();

        /** Whether all together hold too much. One commit each can come to that, since a commit may carry a whole backlog. */
        boolean isExhausted();
    }

    /** What a commit or a batch takes in memory besides its records. */
    private static final int OVERHEAD_BYTES = 256;

    /** No worker can have held this many records unpublished, and sequences that are much further apart cannot be compared. */
    private static final long MOST_UNPUBLISHED_RECORDS = 1 << 29;

    private static final Duration ROOM_INTERVAL = Duration.ofMillis(20);
    private static final Duration TURN_INTERVAL = Duration.ofMillis(250);

    private final Ports ports;
    private final Partition journal;
    private final Term term;
    private final RecoveryPoint from;
    private final Publisher publisher;
    private final Budget budget;
    private final Deque<Commit> kept = new ArrayDeque<>();
    private final Map<Partition, Long> endSequences = new LinkedHashMap<>();
    private long keptBytes;
    private long publishedThrough;
    private long forgottenThrough;
    private List<Partition> silentOutputs = List.of();
    private boolean awaitsTurn;
    private Optional<String> readProblem = Optional.empty();

    public OutputRecovery(
            Ports ports, Partition journal, Term term, RecoveryPoint from, Publisher publisher, Budget budget) {
        this.ports = ports;
        this.journal = journal;
        this.term = term;
        this.from = from;
        this.publisher = publisher;
        this.budget = budget;
    }

    /** Takes each commit that counted, from the recovery point on. */
    public void onCommit(Commit commit) {
        silentOutputs = commit.silentOutputs();
        publishedThrough = Math.max(publishedThrough, commit.publishedThrough());
        commit.outputs().forEach(batch -> endSequences.put(batch.partition(), batch.endSequence()));
        kept.add(outputsOf(commit, commit.outputs()));
        keptBytes += bytesOf(commit);
        while (!kept.isEmpty() && (kept.getFirst().number() <= publishedThrough || keptBytes > budget.roomBytes())) {
            Commit oldest = kept.removeFirst();
            keptBytes -= bytesOf(oldest);
            forgottenThrough = oldest.number();
        }
    }

    /**
     * Publishes what is left, once the fence has been read.
     *
     * @param isFirst whether the fence is this finisher's own. Otherwise an earlier one may have sent batches
     */
    public void finish(long fenceOffset, boolean isFirst, Runnable onPublished) {
        boolean keptAll = forgottenThrough <= publishedThrough;
        if (keptAll) {
            kept.forEach(publisher::add);
        } else {
            endSequences.forEach(publisher::expectThrough);
        }
        kept.clear();
        keptBytes = 0;
        if (isFirst) {
            silentOutputs.forEach(publisher::onOthersSilent);
        }
        if (keptAll) {
            publisher.whenPublished(onPublished);
        } else {
            new SecondReading(fenceOffset, onPublished).readOnceThereIsRoom(from.seekOffset());
        }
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

    private static Commit outputsOf(Commit commit, List<OutputBatch> outputs) {
        return new Commit(commit.term(), commit.number(), 0, Optional.empty(), List.of(), outputs, List.of());
    }

    private static long bytesOf(Commit commit) {
        return OVERHEAD_BYTES
                + commit.outputs().stream()
                        .mapToLong(batch -> OVERHEAD_BYTES + batch.records().length)
                        .sum();
    }

    private final class SecondReading implements LogScan.Visitor<JournalRecord> {
        private final CommitSequence commits = new CommitSequence(term, from.commit(), ports.witness());
        private final long fenceOffset;
        private final Runnable onPublished;

        SecondReading(long fenceOffset, Runnable onPublished) {
            this.fenceOffset = fenceOffset;
            this.onPublished = onPublished;
        }

        /** It waits until half is free, or each read would be for one commit. */
        void readOnceThereIsRoom(long offset) {
            boolean hasRoom = heldBytes() <= budget.roomBytes() / 2;
            awaitsTurn = hasRoom && budget.isExhausted();
            if (!hasRoom || awaitsTurn) {
                ports.loop().schedule(awaitsTurn ? TURN_INTERVAL : ROOM_INTERVAL, () -> readOnceThereIsRoom(offset));
            } else {
                LogScan.start(ports, journal, JournalRecord.FORMAT, offset, this);
            }
        }

        @Override
        public boolean onRecord(long offset, JournalRecord record) {
            readProblem = Optional.empty();
            if (offset >= fenceOffset) {
                publisher.whenPublished(onPublished);
                return false;
            }
            if (budget.isExhausted()) {
                ports.loop().schedule(0, () -> readOnceThereIsRoom(offset));
                return false;
            }
            commits.accept(record)
                    .filter(commit -> commit.number() > publishedThrough)
                    .ifPresent(commit -> publisher.add(outputsOf(
                            commit,
                            commit.outputs().stream()
                                    .filter(this::mayBeUnpublished)
                                    .toList())));
            if (heldBytes() > budget.roomBytes()) {
                ports.loop().schedule(0, () -> readOnceThereIsRoom(offset + 1));
                return false;
            }
            return true;
        }

        private boolean mayBeUnpublished(OutputBatch batch) {
            return endSequences.getOrDefault(batch.partition(), 0L) - batch.endSequence() < MOST_UNPUBLISHED_RECORDS;
        }

        @Override
        public void onTrouble(String detail) {
            readProblem = Optional.of(detail);
        }

        @Override
        public void onTrimmed() {
            readProblem = Optional.of("it has been trimmed, by a later controller or by something else");
        }
    }
}
