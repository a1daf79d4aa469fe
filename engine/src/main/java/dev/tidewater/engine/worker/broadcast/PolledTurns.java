package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings changes of the tables to one range's timers in processing time, which no record does.
 *
 * <p>Such a timer sees no more than its range has reached, or it would take its key's waiting records along to a later table. So
 * the range polls the tables' ends, and each poll waits for its turn as a record would. It is reached once no call with an earlier cut is left.
 *
 * <p>For example, a price changes at 12:00:05, while one sender is stuck at 12:00:03. The poll that finds the change is reached when that sender
 * has passed 12:00:05. Until then an early result has the old price, and a job's own timer of 12:00:06 waits.
 */
public final class PolledTurns {
    private static final long NO_POLL = 0;
    private static final int MAX_WAITING = 512;

    /**
     * @param askedMillis it has every change that was acknowledged before this time of day
     * @param answeredMillis it has none from after this one
     */
    private record Poll(long askedMillis, long answeredMillis, Turn turn) {}

    private final RangeLookups.Shared shared;
    private final WindowCuts cuts;
    private final TrackFloors reached;
    private final Deque<Poll> waiting = new ArrayDeque<>();
    private LongSupplier firstTimerMillis = () -> Long.MAX_VALUE;

    /** The poll that is under way, and its answer until the worker's copies have come as far. */
    private long poll = NO_POLL;

    private long askedMillis = WatermarkRule.NONE;
    private @Nullable RecordWindow answer;
    private long answerNanos;

    /** The last that the range has reached. */
    private Poll last = new Poll(WatermarkRule.NONE, WatermarkRule.NONE, Turn.NONE);

    PolledTurns(RangeLookups.Shared shared, WindowCuts cuts, TrackFloors reached) {
        this.shared = shared;
        this.cuts = cuts;
        this.reached = reached;
    }

    /** @param firstMillis gives a time before which the range has no timer that goes by the time of day */
    public void watchTimers(LongSupplier firstMillis) {
        firstTimerMillis = firstMillis;
    }

    /** Whether the range may have such timers, and gives them turns. */
    boolean areInUse() {
        return firstTimerMillis.getAsLong() != Long.MAX_VALUE && shared.givesTurns();
    }

    /** Has a poll begin, unless one is under way or the last was asked for at some time of day or later. */
    public void askIfOlderThan(long millis) {
        if (poll == NO_POLL && askedMillis < millis && areInUse()) {
            poll = cuts.askForCut();
            askedMillis = shared.clock().nowMillis();
        }
    }

    /** A timer up to this time of day would miss no change that was acknowledged before it fell due. */
    public long freshMillis() {
        return shared.givesTurns() ? last.askedMillis : Long.MAX_VALUE;
    }

    Turn lastTurn() {
        return last.turn;
    }

    /** The turn of a timer whose key has come to a floor. If it is overdue, timestamps choose between that and the last poll, as in a gap. */
    Turn ofTimer(Turn floor) {
        // The floor may be in a gap, whose end the range has yet to reach.
        Turn most = new Turn(floor.dueMillis(), floor.cut()).raisedTo(last.turn);
        TableCut least = floor.cut().onlyTablesOf(most.cut()).orElse(most.cut());
        return least.includes(most.cut()) ? most : new Turn(most.dueMillis(), least, Optional.of(most.cut()));
    }

    /** @param progressMillis the range will give no call a new cut whose turn is due before this */
    void advance(LongSupplier progressMillis) {
        takeAnswer();
        while (!waiting.isEmpty()) {
            Poll first = waiting.getFirst();
            Turn known = last.turn.seesMoreThan(reached.ofAll()) ? last.turn : reached.ofAll();
            boolean isNew = !known.cut().includes(first.turn.cut());
            if (isNew && first.turn.dueMillis() >= progressMillis.getAsLong()) {
                shared.joins().wantProgress();
                return;
            }
            waiting.removeFirst();
            reach(
                    isNew
                            ? first
                            : new Poll(first.askedMillis, first.answeredMillis, first.turn.dueAt(known.dueMillis())));
        }
    }

    private void reach(Poll next) {
        long timerMillis = firstTimerMillis.getAsLong();
        if (last.askedMillis < timerMillis && timerMillis <= next.askedMillis) {
            shared.order().wake().run();
        }
        last = next;
        if (next.answeredMillis <= timerMillis) {
            // It is the least that any timer will see, also under the next owner.
            reached.raiseAll(next.turn);
        }
    }

    private void takeAnswer() {
        if (poll != NO_POLL && answer == null) {
            answer = cuts.windowOfPoll(poll);
            answerNanos = cuts.nanos();
        }
        if (answer == null) {
            return;
        }
        // A table that it lacks would be looked at by the time of the call, which is ahead of the range's.
        boolean isWhole = cuts.namesEveryTable(answer.cut());
        if (isWhole && !cuts.isReadyFor(answer, answerNanos)) {
            return;
        }
        if (isWhole) {
            add(cuts.exactTurnOf(answer));
        }
        poll = NO_POLL;
        answer = null;
    }

    private void add(Turn turn) {
        boolean isRepeat = !waiting.isEmpty() && waiting.getLast().turn.seesTheSameAs(turn);
        Poll first = isRepeat
                ? waiting.removeLast()
                : new Poll(askedMillis, shared.clock().nowMillis(), turn);
        waiting.add(new Poll(askedMillis, first.answeredMillis, first.turn));
        if (waiting.size() == MAX_WAITING) {
            // The range then only reaches some changes later.
            for (int i = 0; i < MAX_WAITING / 2; i++) {
                waiting.removeFirst();
                waiting.add(waiting.removeFirst());
            }
        }
    }
}
