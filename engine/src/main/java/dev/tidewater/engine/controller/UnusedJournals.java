package dev.tidewater.engine.controller;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds the probes that workers have left in journal partitions which no term has, and logs how far they go, so that the
 * {@link GarbageCollector} trims them. A trim that the control log does not know of would look like a hidden term to a later recovery.
 *
 * <p>A partition keeps its last fence, which its term must find if it wakes after the log has lost its tail. To free what lies behind
 * a fence, this appends a copy of it.
 */
final class UnusedJournals {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(45).toNanos();

    private final LeaderContext context;
    private final IntPredicate isTaken;
    private final Set<Partition> scanning = new HashSet<>();

    /** Where a record lies whose term is not known to have ended. */
    private final Map<Partition, Long> obstacles = new HashMap<>();

    private long sweptNanos;

    /** @param isTaken whether a term has a partition, or is about to */
    UnusedJournals(LeaderContext context, IntPredicate isTaken) {
        this.context = context;
        this.isTaken = isTaken;
        this.sweptNanos = context.nanos();
    }

    void tick() {
        if (context.nanos() - sweptNanos < INTERVAL_NANOS) {
            return;
        }
        sweptNanos = context.nanos();
        context.ports().log().countPartitions(context.topics().journal(), result -> {
            if (result instanceof Result.Ok<Integer>(Integer count)) {
                for (int index = 0; index < count; index++) {
                    scanIfUnused(context.journal(index));
                }
            }
        });
    }

    private void scanIfUnused(Partition journal) {
        long from = endOf(journal);
        if (!isTaken.test(journal.index()) && obstacles.getOrDefault(journal, -1L) != from && scanning.add(journal)) {
            obstacles.remove(journal);
            LogScan.start(context.ports(), journal, JournalRecord.FORMAT, from, new Scan(journal, from));
        }
    }

    private long endOf(Partition journal) {
        List<Long> ends = context.state().journalEnds();
        return journal.index() < ends.size() ? ends.get(journal.index()) : 0;
    }

    private final class Scan implements LogScan.Visitor<JournalRecord> {
        private final Partition journal;
        private final long from;
        private long until;

        /** The last one read, which lies at {@code until}. */
        private Optional<JournalRecord.Fence> fence = Optional.empty();

        private boolean hasRecordsBehindFence;

        Scan(Partition journal, long from) {
            this.journal = journal;
            this.from = from;
            this.until = from;
        }

        @Override
        public boolean onRecord(long offset, JournalRecord record) {
            switch (record) {
                case JournalRecord.Probe _ -> pass(offset);
                case JournalRecord.Commit commit when context.state().hasEnded(commit.term()) -> pass(offset);
                case JournalRecord.Part part when context.state().hasEnded(part.term()) -> pass(offset);
                case JournalRecord.Fence found when context.state().hasEnded(found.term()) -> onFence(offset, found);
                default -> {
                    obstacles.put(journal, until);
                    end();
                    return false;
                }
            }
            return true;
        }

        /** An earlier term's fence can arrive late, and means nothing to the last term. */
        private void onFence(long offset, JournalRecord.Fence found) {
            if (fence.filter(last -> last.term().compareTo(found.term()) > 0).isPresent()) {
                pass(offset);
            } else {
                fence = Optional.of(found);
                until = offset;
                hasRecordsBehindFence = false;
            }
        }

        private void pass(long offset) {
            if (fence.isPresent()) {
                hasRecordsBehindFence = true;
            } else {
                until = Math.max(until, offset + 1);
            }
        }

        @Override
        public boolean onProgress(long nextOffset, long endOffset) {
            if (nextOffset >= endOffset) {
                end();
            }
            return nextOffset < endOffset;
        }

        @Override
        public boolean onRecreated() {
            scanning.remove(journal);
            return false;
        }

        @Override
        public void onTrimmed() {
            scanning.remove(journal);
        }

        /** A term that is given the partition from now on starts behind all that has been read. */
        private void end() {
            scanning.remove(journal);
            if (!journal.equals(context.journal(journal.index()))
                    || isTaken.test(journal.index())
                    || endOf(journal) != from) {
                return;
            }
            if (until > from) {
                context.decisions().decide(new ControlEvent.ProbesPassed(journal.index(), until));
            }
            if (hasRecordsBehindFence && !obstacles.containsKey(journal)) {
                byte[] copy = JournalRecord.FORMAT.encode(fence.orElseThrow());
                context.decisions().whenConfirmed(() -> context.ports().log().append(journal, copy, _ -> {}));
            }
        }
    }
}
