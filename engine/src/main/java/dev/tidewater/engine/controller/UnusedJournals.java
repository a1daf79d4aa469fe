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
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds the probes that workers have left in journal partitions which no term has used, and logs how far they go, so that the
 * {@link GarbageCollector} trims them. A trim that the control log does not know of would look like a hidden term to a later recovery.
 */
final class UnusedJournals {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(45).toNanos();

    private final LeaderContext context;
    private final IntPredicate isTaken;
    private final Set<Partition> scanning = new HashSet<>();

    /** Where a record lies that is no probe, such as a term's fence. */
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

        Scan(Partition journal, long from) {
            this.journal = journal;
            this.from = from;
            this.until = from;
        }

        @Override
        public boolean onRecord(long offset, JournalRecord record) {
            if (record instanceof JournalRecord.Probe) {
                until = offset + 1;
                return true;
            }
            obstacles.put(journal, until);
            end();
            return false;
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
            if (until > from
                    && journal.equals(context.journal(journal.index()))
                    && !isTaken.test(journal.index())
                    && endOf(journal) == from) {
                context.decisions().decide(new ControlEvent.ProbesPassed(journal.index(), until));
            }
        }
    }
}
