package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Has a range take the records of its sources in the order of their cuts of the broadcast tables, as it would if it kept up. If one source ran ahead
 * in a backlog, a key's events would come long before the timers that belong among them, or before its events in another source. A key never goes back to an older
 * table, so whichever came second would see a later one than its own.
 *
 * <p>A record whose cut the range has reached goes on at once, so while the tables are quiet nothing waits. Any other waits until no source can
 * have one with an earlier cut. A key's order comes first: a record passes its {@link GenerationGate} only if it is proven to have come before all
 * that the earlier sources have left of the keys which have moved. Otherwise those go first.
 *
 * <p>A large record must not wait in memory, since the loan for it may be the one that an earlier record needs. So its source takes only a
 * {@linkplain InputQueue.Glimpse glimpse} of it, which is enough to find its place. It is read again once it has been promised its turn.
 */
final class CutOrder {
    /**
     * A source's next records that share a window, or the large record that it stands before.
     *
     * @param until where they end in its first batch that has not had all its turns, or 0 if it has none
     */
    record Run(SourceQueue source, int until, long lastOffset, int leaderEpoch, RecordWindow window) {
        private boolean isCleared() {
            return source.source.generation() == 0 || lastOffset < source.queue.clearedUntil || isPromised();
        }

        private boolean isPromised() {
            return lastOffset == source.queue.promisedOffset;
        }

        /** Of two with one cut, the earlier is the likelier to pass its gate. */
        private boolean goesBefore(Run other) {
            return seesLessThan(other) || (!other.seesLessThan(this) && window.byMillis() < other.window.byMillis());
        }

        private boolean mayLieAGapBefore(Run other) {
            return window.isGap()
                    || other.window.isGap()
                    || window.byMillis() + RecordWindow.WIDE_MILLIS < other.window.afterMillis();
        }

        private boolean seesLessThan(Run other) {
            TableCut cut = window.cut();
            return other.window.cut().includes(cut) && !cut.includes(other.window.cut());
        }
    }

    private final List<SourceQueue> sources;
    private final Arrivals arrivals;

    /** The latest of all that have had their turns. */
    private TableCut reached = TableCut.NONE;

    /** As of the last look, the next run of each source that has one, and a time after which all the other sources' records arrived. */
    private final List<Run> heads = new ArrayList<>();

    private long othersAfterMillis = WatermarkRule.NONE;

    /** @param sources earlier generations first */
    CutOrder(List<SourceQueue> sources, Arrivals arrivals) {
        this.sources = sources;
        this.arrivals = arrivals;
    }

    boolean isInUse() {
        return arrivals.areRecorded();
    }

    /** The run that is to have the next turn, which the caller must give it. It is null if none may yet. */
    @Nullable
    Run takeNext() {
        findHeads();
        Run first = null;
        for (Run head : heads) {
            if (head.isCleared() && reached.includes(head.window.cut())) {
                return head;
            }
            if (head.isPromised()) {
                reached = head.window.cut().laterOf(reached);
                return head;
            }
            first = first == null || head.goesBefore(first) ? head : first;
        }
        Run next = first == null || mayBeOvertaken(first) ? null : throughGate(first);
        if (next != null) {
            reached = next.window.cut().laterOf(reached);
        }
        return next;
    }

    /** Other ranges' records raise a source's watermark too, and its timers must not pass this range's records with earlier cuts. */
    long watermarkLimit() {
        return arrivals.watermarkWithin(reached, heads.isEmpty() ? othersAfterMillis : WatermarkRule.NONE);
    }

    private boolean mayBeOvertaken(Run run) {
        return !reached.includes(run.window.cut())
                && (othersAfterMillis == WatermarkRule.NONE || othersAfterMillis < run.window.afterMillis());
    }

    private void findHeads() {
        heads.clear();
        othersAfterMillis = Long.MAX_VALUE;
        for (SourceQueue source : sources) {
            InputQueue.Share share = source.next();
            InputQueue.Glimpse large = source.queue.recordAwaitingTurn();
            Run head = share != null ? headOf(source, share) : large != null ? headOf(source, large) : null;
            if (head != null) {
                heads.add(head);
            } else if (share != null || large != null) {
                othersAfterMillis = WatermarkRule.NONE;
            } else {
                long afterMillis = arrivals.unreadAfterMillis(source.queue);
                othersAfterMillis =
                        isPausedForAHead(source) ? othersAfterMillis : Math.min(othersAfterMillis, afterMillis);
            }
        }
    }

    /** Such a head came before the cut of a growth, and all that this source has left came after it. Earlier generations' are found first. */
    private boolean isPausedForAHead(SourceQueue source) {
        return source.queue.isPausedForFloor()
                && heads.stream().anyMatch(head -> source.floorAwaits.contains(head.source));
    }

    private @Nullable Run headOf(SourceQueue source, InputQueue.Glimpse large) {
        RecordWindow window =
                arrivals.windowOfUnread(source.queue, large.offset(), large.leaderEpoch(), large.stampMillis());
        return window == null ? null : new Run(source, 0, large.offset(), large.leaderEpoch(), window);
    }

    private @Nullable Run headOf(SourceQueue source, InputQueue.Share share) {
        int from = source.admittedOfNext;
        int leaderEpoch = share.batch.records().leaderEpoch();
        RecordWindow window = arrivals.windowOf(source.queue, share.offsetOf(from), leaderEpoch);
        if (window == null) {
            return null;
        }
        long endOffset = arrivals.endOf(window, source.queue, share.offsetOf(from));
        int until = from + 1;
        while (until < share.count && share.offsetOf(until) < endOffset) {
            until++;
        }
        return new Run(source, until, share.offsetOf(until - 1), leaderEpoch, window);
    }

    /** The run itself, or an earlier source's that must go before it, or null if it has to wait. */
    private @Nullable Run throughGate(Run run) {
        for (SourceQueue earlier : sources) {
            if (run.isCleared() || earlier.source.generation() >= run.source.source.generation()) {
                break;
            }
            Run head =
                    heads.stream().filter(it -> it.source == earlier).findAny().orElse(null);
            // Ticks are worth reading only if the other's turn would do harm.
            boolean readsTicks = head != null && run.seesLessThan(head);
            // Nothing shows the order of two partitions in a gap, or just before one. It does not matter for keys that
            // are only in one.
            boolean searches = head != null && readsTicks && run.mayLieAGapBefore(head);
            if (searches) {
                earlier.movedKeys.searchQueue(earlier.admittedUntil());
            }
            Optional<Boolean> precedes = arrivals.surelyPrecedes(
                    run.source.queue,
                    run.lastOffset,
                    run.leaderEpoch,
                    earlier.queue,
                    earlier.orderedUntil(),
                    readsTicks);
            if (!precedes.orElse(false)) {
                boolean waits = precedes.isEmpty() || (searches && earlier.movedKeys.readOn());
                return waits || head == null || mayBeOvertaken(head) ? null : throughGate(head);
            }
        }
        return run;
    }
}
