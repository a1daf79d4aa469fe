package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.time.Idleness;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.worker.ticks.CutChanges;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes a record's window into a {@link Turn}, for a range that reads one of the job's inputs. Any range may do that with a poll.
 *
 * <p>Outside a gap, that is the cut at the end of the window. If that is {@linkplain RecordWindow#isWide wide}, sound timestamps bring it nearer. In a gap, timestamps choose between the cuts at its two ends. A backfill
 * gets no cut, and so is left to the stage of the lookup. So is a table that the worker has failed to load. For any other, the range waits
 * while it cannot be read. A call with no cut would not wait for its turn, and would take its key's backlog along to a later table.
 */
final class WindowCuts {
    private final RangeLookups.Shared shared;
    private final StampRule stamps;
    private final List<TableCopy<?, ?>> own;
    private final List<TableCopy<?, ?>> all;

    WindowCuts(RangeLookups.Shared shared, Stage<?, ?> stage, StampRule stamps, BroadcastPast past) {
        this.shared = shared;
        this.stamps = stamps;
        this.own = shared.copies().readBy(stage);
        this.all = shared.copies().onTheWayOf(stage);
        past.turns()
                .ifPresent(turns -> all.stream()
                        .filter(copy -> !own.contains(copy))
                        .forEach(copy -> copy.recallAhead(turns.aheadMillis())));
    }

    /** Whether all the records of a window have one turn. */
    static boolean isExact(RecordWindow window) {
        return (!window.isGap() && !window.isWide())
                || (!window.cut().tables().isEmpty() && window.cut().equals(window.cutBefore()));
    }

    long nanos() {
        return shared.nanos().getAsLong();
    }

    /**
     * Whether the worker's copies have come far enough for the records of a window.
     *
     * @param knownNanos when the window was first found
     */
    boolean isReadyFor(RecordWindow window, long knownNanos) {
        boolean isReady = haveOwnTablesReached(window.cut(), knownNanos);
        if (!isExact(window) || !namesEveryTable(window.cut())) {
            for (TableCopy<?, ?> copy : all) {
                boolean isGivenUp = !copy.isShown() && !copy.isLoading();
                isReady &= copy.covers(window.cut(), knownNanos) || isGivenUp;
            }
        }
        return isReady && (isExact(withEveryTable(window, knownNanos)) || stamps.isReady());
    }

    /** For a window that it is ready for. A table that did not answer then has done so by now, and the worker's copy ends its gap. */
    RecordWindow withEveryTable(RecordWindow window, long knownNanos) {
        RecordWindow whole = window;
        for (TableCopy<?, ?> copy : all) {
            if (!window.cut().names(copy.topic()) && copy.isShown() && copy.covers(knownNanos)) {
                whole = whole.endingBy(copy.latestCut());
                shared.order().gaps().note(copy.topic(), whole);
            }
        }
        return whole;
    }

    boolean namesEveryTable(TableCut cut) {
        return all.stream().allMatch(copy -> cut.names(copy.topic()));
    }

    /** For what the clock brings about with no record: an idle watermark, or a timer. */
    long askForCut() {
        return shared.order().cuts().askSoon();
    }

    long nowMillis() {
        return shared.order().clock().nowMillis();
    }

    IdleSchedule scheduleOf(Idleness idleness) {
        long awayMillis = shared.clock().nowMillis() - Math.max(0, stamps.sentAfterMillis());
        return new IdleSchedule(idleness, () -> nowMillis() - shared.clock().nowMillis(), nowMillis(), awayMillis);
    }

    /** Those that came after a time, beyond a cut. */
    CutChanges changesFrom(long millis, TableCut known) {
        return new CutChanges(shared.order(), millis, known, this::namesEveryTable);
    }

    /** The present as a window, or null until the cut has come. */
    @Nullable
    RecordWindow windowOfPoll(long poll) {
        TableCut cut = shared.order().cuts().cutOf(poll);
        long nowMillis = shared.order().clock().nowMillis();
        return cut == null ? null : new RecordWindow(nowMillis, nowMillis, false, cut, cut);
    }

    /** @param isPassed see {@link StampRule#timeInGap} */
    Turn turnOf(RecordWindow window, long knownNanos, Records records, int index, boolean isPassed) {
        if (isExact(window)) {
            return exactTurnOf(window);
        }
        LookupTime time = stamps.timeInGap(records, index, window, isPassed);
        if (window.isWide() && (time.isLatest() || !doStampsFit(window, knownNanos, records.timestamps()[index]))) {
            return exactTurnOf(window);
        }
        if (time.isLatest()) {
            return new Turn(window.byMillis(), TableCut.NONE, Optional.of(window.cut()));
        }
        long millis =
                time.onClockAheadBy(aheadMillis()).untilMillis() + (window.isWide() ? SourceTime.PROMPT_MILLIS : 0);
        TableCut cut = cutByStamps(millis, window, knownNanos);
        return new Turn(dueMillisIn(window, time.untilMillis()), cut, Optional.of(window.cut()));
    }

    /** Whether a record's timestamp lies outside its gap, and its own lookups will see the end of that whichever cut its turn begins at. */
    boolean isStraggler(RecordWindow window, Records records, int index) {
        return isOrderedByStamps(window) && stamps.isStragglerIn(window, records, index);
    }

    /** It leaves each lookup all the versions of a gap to choose from. */
    Turn earliestTurnIn(RecordWindow gap, long knownNanos) {
        long millis = stamps.beginningOf(gap);
        return new Turn(dueMillisIn(gap, millis), cutByStamps(millis, gap, knownNanos), Optional.of(gap.cut()));
    }

    /** For a time of day. */
    private long dueMillisIn(RecordWindow window, long millis) {
        long sentMillis = nowMillis() - (shared.clock().lowestMillis() - millis);
        return Math.max(window.afterMillis(), Math.min(sentMillis, window.byMillis()));
    }

    /** For a time of the job's own clock that lies in a gap. */
    Turn turnAt(long millis, RecordWindow gap, long knownNanos) {
        LookupTime time = LookupTime.at(shared.clock().nowMillis() - (nowMillis() - millis), false);
        TableCut cut = cutByStamps(time.onClockAheadBy(aheadMillis()).untilMillis(), gap, knownNanos);
        return new Turn(millis, cut.orElse(gap.cut()));
    }

    /** It lacks the tables whose copies have not come to the end of the gap. */
    private TableCut cutByStamps(long millis, RecordWindow window, long knownNanos) {
        TableCut guess = TableCut.NONE;
        for (TableCopy<?, ?> copy : all) {
            if (copy.covers(window.cut(), knownNanos)) {
                guess = guess.orElse(copy.cutAt(millis, Optional.empty()));
            }
        }
        return guess.earlierOf(window.cut()).laterOf(window.cutBefore()).onlyTablesOf(guess);
    }

    /** Whether nothing speaks against the clocks of a record's sender and of the tables' writers. */
    private boolean doStampsFit(RecordWindow window, long knownNanos, long stampMillis) {
        ProgressClock clock = shared.order().clock();
        boolean doFit = stamps.areSoundAfter(stampMillis, clock.timeOfDayAt(window.afterMillis(), shared.clock()));
        // The cut may have been found a whole round after the record.
        long lastMillis = clock.timeOfDayAt(2 * window.byMillis() - window.afterMillis(), shared.clock());
        for (TableCopy<?, ?> copy : all) {
            doFit = doFit
                    && copy.aheadMillis() == 0
                    && copy.covers(window.cut(), knownNanos)
                    && copy.latestChangeMillisIn(window.cut()) <= lastMillis + SourceTime.PROMPT_MILLIS;
        }
        return doFit;
    }

    /** The window by which a record takes its place among other partitions'. In a gap it has the cut and the time that its timestamp has chosen. */
    RecordWindow inOrderOf(RecordWindow window, Turn turn) {
        if (!isOrderedByStamps(window) || !namesEveryTable(turn.cut())) {
            return window;
        }
        long millis = Math.max(window.afterMillis(), Math.min(turn.dueMillis(), window.byMillis()));
        return new RecordWindow(millis, millis, true, window.cutBefore(), turn.cut());
    }

    /** The same for a record that has no turn yet. It is null until the worker's copies have come far enough. */
    @Nullable
    RecordWindow inOrderOfStamp(RecordWindow window, long stampMillis) {
        if (!isOrderedByStamps(window) || !namesEveryTable(window.cut())) {
            return window;
        }
        long millis = nowMillis() - (shared.clock().nowMillis() - Math.max(0, stampMillis));
        return isReadyFor(window, nanos()) ? inOrderOf(window, turnAt(millis, window, nanos())) : null;
    }

    /** Whether the records of a window can have several turns, which their timers go by too. */
    boolean isOrderedByStamps(RecordWindow window) {
        return window.isGap() && !isExact(window) && shared.joins().has(Feature.TIMERS_BY_STAMPS);
    }

    /** For the timers that a record fires. Where they see the end of a gap, they see the latest of a table whose end is unknown. */
    Turn forTimers(Turn ofRecord) {
        return shared.joins().has(Feature.TIMERS_BY_STAMPS)
                ? ofRecord.withoutDoubt()
                : ofRecord.upTo().map(ofRecord::onlyTablesOf).orElse(ofRecord);
    }

    long aheadMillis() {
        return TableCopy.aheadMillisOf(all);
    }

    /** If the worker had the cut's last change long before the record came, the senders' progress may have passed that time already. */
    Turn exactTurnOf(RecordWindow window) {
        TableCut cut = window.cut();
        long nowNanos = nanos();
        long ageNanos = Long.MAX_VALUE;
        for (TableCopy<?, ?> copy : all) {
            OptionalLong changedNanos = copy.lastChangeNanosIn(cut);
            ageNanos = Math.min(ageNanos, nowNanos - changedNanos.orElse(nowNanos));
        }
        long changedMillis = shared.order().clock().nowMillis() - TimeUnit.NANOSECONDS.toMillis(ageNanos);
        return new Turn(Math.min(window.byMillis(), changedMillis), cut);
    }

    private boolean haveOwnTablesReached(TableCut cut, long knownNanos) {
        boolean have = true;
        for (TableCopy<?, ?> copy : own) {
            have &= copy.covers(cut, knownNanos);
        }
        return have;
    }
}
