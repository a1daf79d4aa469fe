package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
import dev.tidewater.engine.time.ProposedWatermark;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.input.BatchWatermarks;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.input.ReadListener;
import dev.tidewater.engine.worker.input.ReadPoint;
import dev.tidewater.engine.worker.ticks.RecordWindows;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Goes through what one range has read of one input partition, in order, and gives each record its {@link Turn}. Wherever the cut rises,
 * it notes the watermark before that record as a {@link TurnStep}. Other ranges' records count too, since they raise the same watermark.
 */
final class PartitionTurns implements ReadListener {
    /** Batches with none of the range's records are in no budget. With so many waiting for their turns, the range reads no further. */
    private static final int MAX_FOREIGN_BATCHES = 16;

    /** Something that the queue has taken, and whose turn is still to be found. */
    private sealed interface Pending {
        long offset();

        @Nullable
        Watermark before();

        /** From where it would be met again. It is null if the range has no watermark, and so no steps. */
        @Nullable
        ReadPoint point();
    }

    private static final class Read implements Pending {
        final Records records;
        final int until;
        final @Nullable BatchWatermarks befores;
        final boolean hasOwn;
        int next;

        Read(Records records, int from, int until, @Nullable BatchWatermarks befores, boolean hasOwn) {
            this.records = records;
            this.next = from;
            this.until = until;
            this.befores = befores;
            this.hasOwn = hasOwn;
        }

        @Override
        public long offset() {
            return records.offsets()[next];
        }

        @Override
        public @Nullable Watermark before() {
            return befores == null ? null : befores.before(next);
        }

        @Override
        public @Nullable ReadPoint point() {
            return befores == null ? null : befores.pointBefore(next, offset());
        }
    }

    /**
     * A watermark that the clock has raised. It gets the cut of a poll that began afterwards, and what was overdue of it the cuts of the ticks.
     *
     * @param offset it lies just after this
     * @param after the watermark that it rose to
     * @param atMillis when it did
     */
    private record Raise(long offset, ReadPoint point, long after, long atMillis, long poll) implements Pending {
        @Override
        public Watermark before() {
            return point.watermark();
        }
    }

    private final InputQueue queue;
    private final int partition;
    private final RecordWindows windows;
    private final WindowCuts cuts;
    private final TurnSteps steps;
    private final BooleanSupplier areGiven;
    private final Deque<Pending> pending = new ArrayDeque<>();

    /** By the offset from which each counts. */
    private final TreeMap<Long, Turn> turns = new TreeMap<>();

    /** The latest of all turns so far. At first it has no cut, so that the first record makes a step. */
    private Turn running = Turn.NONE;

    /** While the last step has a cut from an earlier owner, a turn with no cut needs a step too. Timers would otherwise keep that cut. */
    private boolean followsInheritedCut;

    private long foundUntil = Long.MIN_VALUE;
    private int foreignBatches;

    /** The last window that was found and when. */
    private @Nullable RecordWindow window;

    private long windowNanos;

    /** The same with every table that can be had. It is null until the tables have been seen to reach it. */
    private @Nullable RecordWindow ready;

    /** Null unless the partition can go idle, and the range has started. */
    private @Nullable IdleSchedule schedule;

    /** Null unless the first that is pending is such a rise. */
    private @Nullable OverdueRise overdue;

    PartitionTurns(
            InputQueue queue, RecordWindows windows, WindowCuts cuts, TurnSteps steps, BooleanSupplier areGiven) {
        this.queue = queue;
        this.partition = queue.range().partition();
        this.windows = windows;
        this.cuts = cuts;
        this.steps = steps;
        this.areGiven = areGiven;
        this.followsInheritedCut = !steps.last().cut().tables().isEmpty();
    }

    int partition() {
        return partition;
    }

    boolean isOf(InputQueue source) {
        return queue == source;
    }

    boolean hasQueued(Records records, int index) {
        return queue.hasQueued(records, index);
    }

    @Override
    public void onRead(
            Records records, long fromOffset, long untilOffset, @Nullable BatchWatermarks before, boolean hasOwn) {
        int from = indexOf(records, Math.max(fromOffset, foundUntil));
        int until = indexOf(records, untilOffset);
        if (from >= until || !areGiven.getAsBoolean()) {
            return;
        }
        if (hasOwn || before != null) {
            foreignBatches += hasOwn ? 0 : 1;
            pending.add(new Read(records, from, until, before, hasOwn));
            keepWindows();
        }
    }

    @Override
    public boolean isFull() {
        return foreignBatches >= MAX_FOREIGN_BATCHES;
    }

    @Override
    public void onRaise(ReadPoint before, long watermark) {
        if (areGiven.getAsBoolean()) {
            // The first must not be put off for ever.
            boolean isRepeat = pending.size() > 1 && pending.getLast() instanceof Raise;
            ReadPoint lowest = isRepeat ? ((Raise) pending.removeLast()).point : before;
            pending.add(new Raise(before.offset() - 1, lowest, watermark, cuts.nowMillis(), cuts.askForCut()));
        }
    }

    @Override
    public void onStart() {
        pending.clear();
        foreignBatches = 0;
        overdue = null;
        schedule = queue.idleness().map(cuts::scheduleOf).orElse(null);
    }

    /** No record of the range lies between that and the position, since none is processed before all earlier turns are found. */
    @Override
    public @Nullable ReadPoint unfinished() {
        Pending first = pending.peekFirst();
        return first == null || first.offset() >= queue.position() ? null : first.point();
    }

    /** {@link Turn#NONE} unless it has been found. */
    Turn turnAt(long offset) {
        Map.Entry<Long, Turn> run = offset < foundUntil ? turns.floorEntry(offset) : null;
        return run == null ? Turn.NONE : run.getValue();
    }

    /** Where the records end that share the turn of one which has been found. In a gap that can be before the end of its window. */
    long endOfTurnAt(long offset, long windowEnd) {
        long end = advanceThrough(windowEnd - 1) ? windowEnd : Math.min(windowEnd, foundUntil);
        Long next = turns.higherKey(offset);
        return next == null ? end : Math.min(end, next);
    }

    /** No record from the position on has a turn that is due earlier. */
    long dueMillis() {
        return turnAt(Math.min(queue.position(), foundUntil - 1)).dueMillis();
    }

    /** The partition's own, at the position. It may cost a call of the job's function. */
    long watermark() {
        return ProposedWatermark.orNone(queue.watermark());
    }

    /** When idleness would raise that in a job that kept up. It is the end of time unless this one has not. */
    long idleRiseMillis() {
        return schedule == null || !schedule.owesARise() ? Long.MAX_VALUE : schedule.riseMillisOf(watermark());
    }

    /** Finds the turns up to and with an offset. Returns false if it has to wait for one. */
    boolean advanceThrough(long offset) {
        while (!pending.isEmpty() && pending.getFirst().offset() <= offset) {
            if (!takeFirst()) {
                return false;
            }
        }
        return true;
    }

    /** Finds the turns of all that lies before the position. Returns false if it has to wait for one. */
    boolean catchUp() {
        return pending.isEmpty() || advanceThrough(queue.position() - 1);
    }

    /** Up to here the watermark was raised by records whose turns are known. */
    long knownWatermark() {
        Watermark before = pending.isEmpty() ? null : pending.getFirst().before();
        return before == null ? Long.MAX_VALUE : before.millis();
    }

    private boolean takeFirst() {
        Pending first = pending.getFirst();
        boolean isNew = switch (first) {
            case Read read -> meet(windows.find(partition, read.records, read.next));
            case Raise raise -> meet(cuts.windowOfPoll(raise.poll));
        };
        if (ready == null) {
            return false;
        }
        switch (first) {
            case Read read -> {
                if (isNew || !WindowCuts.isExact(ready)) {
                    boolean isPassed = read.offset() < queue.position();
                    take(read, turnOf(read, ready, isPassed));
                }
                if (schedule != null) {
                    schedule.onRecord(ready.byMillis());
                }
                foundUntil = read.offset() + 1;
                if (++read.next == read.until) {
                    foreignBatches -= read.hasOwn ? 0 : 1;
                    removeFirst();
                }
            }
            case Raise raise -> {
                if (!riseThrough(raise, ready)) {
                    return false;
                }
                if (schedule != null) {
                    schedule.onRise();
                }
                window = null;
                ready = null;
                removeFirst();
            }
        }
        return true;
    }

    /** Returns whether the window has only now become ready. */
    private boolean meet(@Nullable RecordWindow found) {
        if (!Objects.equals(found, window)) {
            // The window of a poll has the present time, and must not begin its wait afresh.
            windowNanos = found != null && window != null && ready == null ? windowNanos : cuts.nanos();
            window = found;
            ready = null;
        }
        if (ready != null || found == null || !cuts.isReadyFor(found, windowNanos)) {
            return false;
        }
        ready = cuts.withEveryTable(found, windowNanos);
        return true;
    }

    /**
     * Steps and due times never fall again, so a straggler's turn at the end of a gap would be that of all the records behind it. It takes its
     * place in the partition's order instead, unless the timers that it fires need that turn.
     */
    private Turn turnOf(Read read, RecordWindow whole, boolean isPassed) {
        if (cuts.isStraggler(whole, read.records, read.next)
                && (read.befores == null || !read.befores.isRaisedBy(read.next))) {
            return cuts.earliestTurnIn(whole, windowNanos).seeingAtLeast(running.cut());
        }
        return cuts.turnOf(whole, windowNanos, read.records, read.next, isPassed);
    }

    private void take(Read read, Turn own) {
        rise(read::before, own);
        Turn turn = own.dueAt(running.dueMillis());
        if (turns.isEmpty() || !turn.equals(turns.lastEntry().getValue())) {
            turns.put(read.offset(), turn);
            Long current = turns.floorKey(queue.position());
            if (current != null) {
                turns.headMap(current).clear();
            }
        }
    }

    /** Returns false if it has to wait. */
    private boolean riseThrough(Raise raise, RecordWindow polled) {
        if (overdue == null && schedule != null) {
            long before = raise.before().millis();
            long dueMillis = schedule.riseMillisOf(before);
            TableCut known = steps.turnFor(before + 1).orElse(running).cut();
            if (dueMillis < raise.atMillis - SourceTime.PROMPT_MILLIS && !known.includes(polled.cut())) {
                RecordWindow present = new RecordWindow(raise.atMillis, raise.atMillis, false, known, polled.cut());
                overdue = new OverdueRise(cuts, schedule, dueMillis, known, present);
            }
        }
        if (overdue == null) {
            rise(raise::before, cuts.exactTurnOf(polled));
            return true;
        }
        boolean isDone = overdue.advance(step ->
                rise(() -> raise.before().raisedTo(Math.min(step.watermark(), raise.after - 1)), step.turn()));
        overdue = isDone ? null : overdue;
        return isDone;
    }

    private void rise(Supplier<@Nullable Watermark> at, Turn own) {
        Turn bounded = cuts.forTimers(own);
        Turn next = running.followedBy(bounded.dueAt(Math.max(own.dueMillis(), running.dueMillis())));
        if (followsInheritedCut || !next.seesTheSameAs(running)) {
            followsInheritedCut = false;
            running = next;
            Watermark before = at.get();
            if (before != null) {
                steps.add(new TurnStep(before.millis(), next));
            }
        }
    }

    private void removeFirst() {
        pending.removeFirst();
        keepWindows();
    }

    private void keepWindows() {
        windows.keepFrom(
                queue, pending.isEmpty() ? Long.MAX_VALUE : pending.getFirst().offset());
    }

    private static int indexOf(Records records, long offset) {
        int found = Arrays.binarySearch(records.offsets(), 0, records.count(), offset);
        return found >= 0 ? found : -1 - found;
    }
}
