package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.flow.UpdatingWindows.Cell;
import java.util.Optional;

/**
 * While a window has {@link HeldCorrections}, the value that it would have if it had taken every record as it arrived. A window keeps one
 * if its aggregate cannot merge, or if its records build on each other. It is one more cell of the windows' own map.
 */
final class ArrivalTotals<A> {
    /**
     * @param hasSkipped whether it has a record whose correction was skipped, and which the window therefore lacks
     * @param held how many of its records are held
     */
    record Total<A>(A value, boolean hasSkipped, long held) {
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
                .map(cell -> new Total<>(cell.value(), cell.isClosed(), cell.revision()));
    }

    /** Adds a record that is about to be held, and returns whether it is the only one. The first begins with the window's own value. */
    boolean addHeld(long window, Addition<A> addition, Context context) {
        Total<A> total = of(window, context).orElse(null);
        if (total != null) {
            store(window, new Total<>(addition.to(total.value()), total.hasSkipped(), total.held() + 1), context);
            return false;
        }
        Cell<A> own = context.state(cells).get(window);
        store(window, new Total<>(addition.to(own == null ? null : aggregate.copyOf(own.value())), false, 1), context);
        return true;
    }

    /** Adds a record that the window takes at once, and returns whether the window has a total. */
    boolean addPassing(long window, Addition<A> addition, Context context) {
        Optional<Total<A>> before = of(window, context);
        before.ifPresent(total ->
                store(window, new Total<>(addition.to(total.value()), total.hasSkipped(), total.held()), context));
        return before.isPresent();
    }

    void onReleased(long window, boolean isSkipped, Context context) {
        Total<A> total = of(window, context).orElseThrow();
        if (total.awaitsOnlyOne()) {
            context.state(cells).remove(numberOf(window));
        } else {
            store(window, new Total<>(total.value(), total.hasSkipped() || isSkipped, total.held() - 1), context);
        }
    }

    /** The value is copied, since it may be a record that the window's own cell has too. */
    private void store(long window, Total<A> total, Context context) {
        A value = aggregate.copyOf(total.value());
        context.state(cells).put(numberOf(window), new Cell<>(value, null, false, total.hasSkipped(), total.held()));
    }

    private static long numberOf(long window) {
        return Long.MIN_VALUE + NUMBERS + Math.floorMod(window, NUMBERS);
    }
}
