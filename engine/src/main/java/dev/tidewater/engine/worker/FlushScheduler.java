package dev.tidewater.engine.worker;

import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.worker.migration.JournalReplay;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Staggers a term's snapshots, and holds processing back when they cannot keep up with it. */
final class FlushScheduler {
    private static final int MAX_AT_ONCE = 2;
    private static final int MAX_SPILLS_AT_ONCE = 4;

    /** Flushing no more than this costs only round trips, so ranges that wait for their flushes need not take turns. */
    private static final int TINY_BYTES = 4096;

    private static final Comparator<RangeState> OLDEST_CHANGE_FIRST =
            Comparator.comparingLong(state -> state.upkeep().oldestChangeNanos());

    private final TermContext termContext;
    private final JournalReplay replay;
    private final Collection<RangeTask> ranges;
    private final StoreBacklog backlog;
    private long recentBytes;
    private long journalBytesAtLastStart;

    FlushScheduler(TermContext termContext, JournalReplay replay, Collection<RangeTask> ranges, StoreBacklog backlog) {
        this.backlog = backlog;
        this.termContext = termContext;
        this.replay = replay;
        this.ranges = ranges;
    }

    void startDue(long countedCommit) {
        List<RangeState> open = new ArrayList<>(ranges.size());
        for (RangeTask range : ranges) {
            range.whileOpen().map(RangeProcessor::state).ifPresent(open::add);
        }
        open.sort(OLDEST_CHANGE_FIRST);
        backlog.park(open);
        recentBytes = 0;
        for (RangeState state : open) {
            recentBytes += state.lineage().recentBytes();
        }
        if (recentBytes > termContext.settings().snapshotJournalBytes()) {
            backlog.spillOne(open, countedCommit);
        }
        open.stream().filter(this::isHeldForFlush).forEach(RangeState::onHeldForFlush);
        int mostLayers = 0;
        int running = 0;
        for (RangeState state : open) {
            running += state.upkeep().runningSnapshots();
            for (ColumnFamily family : ColumnFamily.values()) {
                mostLayers = Math.max(mostLayers, state.lineage().depth(family));
            }
        }
        boolean urgent = pressure() > 1.5 || termContext.memory().isCrowdedByWrites();
        termContext.localFiles().uploadPace().tick(mostLayers, urgent);
        int mostAtOnce = pressure() > 2 && recentBytes <= TINY_BYTES ? Integer.MAX_VALUE : MAX_AT_ONCE;
        for (RangeState state : open) {
            if (running < mostAtOnce && state.upkeep().flushParked(replay::read, urgent)) {
                running++;
            }
        }
        for (RangeState state : open) {
            boolean early = urgent || (running == 0 && turnIsDue(open));
            if (running < mostAtOnce && state.upkeep().snapshotIfDue(countedCommit, early, urgent)) {
                running++;
                journalBytesAtLastStart = termContext.counters().journalBytes;
            }
        }
        if (termContext.memory().pressure() > 2) {
            spill(open, countedCommit);
        }
        // What waits behind a running snapshot would otherwise wait for two, and half the memory would do nothing.
        for (RangeState state : open) {
            if (running < mostAtOnce && pressure() > 2 && state.upkeep().overlapSnapshot(countedCommit)) {
                running++;
            }
        }
    }

    /** A full cache need not wait for the store, as long as the journal's own limit has not been reached. */
    private void spill(List<RangeState> open, long countedCommit) {
        int running =
                open.stream().mapToInt(state -> state.upkeep().runningSpills()).sum();
        for (RangeState state : open) {
            if (running < MAX_SPILLS_AT_ONCE) {
                running -= state.upkeep().runningSpills();
                state.upkeep().spill(countedCommit, backlog.takesMore());
                running += state.upkeep().runningSpills();
            }
        }
    }

    /**
     * While processing waits for snapshots, each must follow the last at once. A few for each tick would limit a worker's
     * throughput, and the more so the more ranges it has.
     */
    void startIfPressed(long countedCommit) {
        if (termContext.memory().pressure() > 2) {
            // Pages that a snapshot has just freed would otherwise hold ranges back until something woke them again.
            termContext.memory().sweep();
        }
        if (pressure() > 2) {
            startDue(countedCommit);
        }
    }

    /** Whether processing waits for writes that no snapshot can take until they are committed. */
    boolean waitsForCommit() {
        return pressure() > 2
                && ranges.stream()
                        .flatMap(range -> range.whileOpen().stream())
                        .anyMatch(open -> open.checkpoints().hasUnsealedWrites());
    }

    /** Ranges that began together would fall due together for ever, so each goes as its share of the journal fills. */
    private boolean turnIsDue(List<RangeState> open) {
        long changing =
                open.stream().filter(state -> state.lineage().recentBytes() > 0).count();
        return (termContext.counters().journalBytes - journalBytesAtLastStart) * changing
                >= termContext.settings().snapshotJournalBytes();
    }

    /** A range is held back only if a snapshot or a merge of its own would free it. */
    private boolean hasRoomFor(RangeTask range) {
        return range.whileOpen()
                .map(RangeProcessor::state)
                .filter(state ->
                        state.upkeep().isFarBehind() || state.mustSaveInheritanceFirst() || isHeldForFlush(state))
                .isEmpty();
    }

    private boolean isHeldForFlush(RangeState state) {
        return pressure() > 2 && state.lineage().recentBytes() > 0;
    }

    Optional<Wait> waitOf(RangeTask range) {
        return hasRoomFor(range)
                ? Optional.empty()
                : Optional.of(termContext.memory().pressure() > 2 ? Wait.MEMORY : Wait.STORE);
    }

    private double pressure() {
        return Math.max(
                termContext.memory().pressure(),
                (double) recentBytes / termContext.settings().snapshotJournalBytes());
    }
}
