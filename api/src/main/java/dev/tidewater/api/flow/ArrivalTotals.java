package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.flow.UpdatingWindows.Addition;
import dev.tidewater.api.flow.UpdatingWindows.Cell;
import java.util.Optional;

/**
 * While a window has {@link HeldCorrections}, the value that it would have if it had taken every record as it arrived. A window keeps one
 * if its aggregate cannot merge, or if its records build on each other. It is one more cell of the windows' own map.
 */
final class ArrivalTotals<A> {
    /**
     * @param wasOvertaken whether the window has taken a record while an earlier one was held, or may do so
     * @param isTaken whether the window has taken this for its value, and so has the records that are still held
     * @param held how many of its records are held
     */
    record Total<A>(A value, boolean wasOvertaken, boolean isTaken, long held) {
        boolean awaitsOnlyOne() {
            return held == 1;
        }
    }

    /** The numbers lie between those of held records and those of windows. */
    private static final long NUMBERS = 1L << 61;

    private final MapSpec<Long, Cell<A>> cells;
    private final Aggregate<?, A> aggregate;

    ArrivalTotals(MapSpec<Long, Cell<A>> cells, Aggregate<?, A> aggregate) {
        this.cells = cells;
        this.aggregate = aggregate;
    }

    Optional<Total<A>> of(long window, Context context) {
        return Optional.ofNullable(context.state(cells).get(numberOf(window)))
                .map(cell -> new Total<>(cell.value(), cell.isReported(), cell.isClosed(), cell.revision()));
    }

    /** Adds a record that is about to be held, and returns the new total. The first begins with the window's own value. */
    A addHeld(long window, Addition<A> addition, Context context) {
        Total<A> total = of(window, context).orElse(null);
        if (total != null) {
            A value = addition.to(total.value());
            store(window, new Total<>(value, total.wasOvertaken(), total.isTaken(), total.held() + 1), context);
            return value;
        }
        Cell<A> own = context.state(cells).get(window);
        A value = addition.to(own == null ? null : aggregate.copyOf(own.value()));
        store(window, new Total<>(value, false, false, 1), context);
        return value;
    }

    /** Adds a record that the window takes at once, if the window has a total. */
    void addPassing(long window, Addition<A> addition, Context context) {
        of(window, context)
                .ifPresent(total -> store(
                        window, new Total<>(addition.to(total.value()), true, total.isTaken(), total.held()), context));
    }

    /** Says that the held records may get their turns in another order than the total has them. */
    void onOvertaken(long window, Context context) {
        of(window, context)
                .ifPresent(total ->
                        store(window, new Total<>(total.value(), true, total.isTaken(), total.held()), context));
    }

    /** @param isTaken whether the window takes the total in place of the record */
    void onReleased(long window, boolean isTaken, Context context) {
        Total<A> total = of(window, context).orElseThrow();
        if (total.awaitsOnlyOne()) {
            context.state(cells).remove(numberOf(window));
        } else {
            store(
                    window,
                    new Total<>(total.value(), total.wasOvertaken(), total.isTaken() || isTaken, total.held() - 1),
                    context);
        }
    }

    /** The value is copied, since it may be a record that the window's own cell has too. */
    private void store(long window, Total<A> total, Context context) {
        context.state(cells)
                .put(
                        numberOf(window),
                        new Cell<>(
                                aggregate.copyOf(total.value()),
                                null,
                                total.wasOvertaken(),
                                total.isTaken(),
                                total.held()));
    }

    private static long numberOf(long window) {
        return Long.MIN_VALUE + NUMBERS + Math.floorMod(window, NUMBERS);
    }
}
