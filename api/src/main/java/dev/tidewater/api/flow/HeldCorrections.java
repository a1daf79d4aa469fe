package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.UpdatingWindows.Cell;
import dev.tidewater.api.spi.SourceMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Holds the records that were late for a window at their source, and reach a stage that is not so far yet.
 *
 * <p>Each lies in the windows' own map as the aggregate of that one record, under a number that no window can have. So a job's declared
 * states are the same at every feature level. Such a cell has its window in place of a revision.
 */
final class HeldCorrections<A> {
    /** A record for one of its windows. */
    record Part<A>(long window, A value) {}

    /** A cell's number has some bits of its record's origin, then the generation, and then a count. */
    private static final int COUNT_BITS = 28;

    private static final int GENERATION_BITS = 8;
    private static final int ORIGIN_MASK = 0xff_ffff;

    private final MapSpec<Long, Cell<A>> cells;
    private final String tagStart;

    /** @param tagStart sorts after the tag of the timer that closes a window */
    HeldCorrections(MapSpec<Long, Cell<A>> cells, String tagStart) {
        this.cells = cells;
        this.tagStart = tagStart;
    }

    void hold(Part<A> part, SourceMark mark, long dueMillis, Context context) {
        long first = firstNumberOf(mark.origin(), mark.generation());
        long number = context.state(cells)
                .scan(first, first + (1L << COUNT_BITS))
                .descending()
                .first()
                .map(last -> last.getKey() + 1)
                .orElse(first);
        context.state(cells).put(number, new Cell<>(part.value(), null, false, false, part.window()));
        context.timers().set(new Ticket(dueMillis, mark, number, context.timestampMillis()).toTimer(tagStart));
    }

    /**
     * Gives what the call's record would overtake in a window, since a growth has moved its key to a partition with a lower watermark. Those
     * cells stay as reported until their timers fire, so that their numbers are not used again.
     */
    List<A> takeOvertaken(long window, SourceMark mark, Context context) {
        List<A> overtaken = new ArrayList<>();
        if (mark.generation() > 0) {
            long until = firstNumberOf(mark.origin(), mark.generation());
            for (Map.Entry<Long, Cell<A>> entry :
                    context.state(cells).entries(firstNumberOf(mark.origin(), 0), until)) {
                Cell<A> cell = entry.getValue();
                if (cell.revision() == window && !cell.isReported()) {
                    context.state(cells).put(entry.getKey(), new Cell<>(cell.value(), null, true, false, window));
                    overtaken.add(cell.value());
                }
            }
        }
        return overtaken;
    }

    boolean owns(Timer timer) {
        return timer.tag().startsWith(tagStart);
    }

    long awaitedBy(Timer timer) {
        return Ticket.of(timer, tagStart).dueMillis();
    }

    /** See {@link Ticket#redeem}. */
    Optional<Part<A>> take(Timer timer, Context context) {
        return Ticket.of(timer, tagStart).redeem(timer, context) ? remove(timer, context) : Optional.empty();
    }

    Optional<Part<A>> remove(Timer timer, Context context) {
        long number = Ticket.of(timer, tagStart).number();
        Optional<Cell<A>> cell = Optional.ofNullable(context.state(cells).get(number));
        context.state(cells).remove(number);
        return cell.filter(held -> !held.isReported()).map(held -> new Part<>(held.revision(), held.value()));
    }

    private static long firstNumberOf(int origin, int generation) {
        long sender =
                ((long) (origin & ORIGIN_MASK) << GENERATION_BITS) | Math.min(generation, (1 << GENERATION_BITS) - 1);
        return Long.MIN_VALUE + (sender << COUNT_BITS);
    }
}
