package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Sliding windows from panes: a record changes one pane, and a window merges its panes when it ends. A new pane sets the
 * timer of its first window only. Each window that ends sets the next one's, while they have a pane in common.
 */
final class PanedWindows<K, V, A> implements Operator<K, V> {
    private final MapSpec<Long, A> byStart;
    private final String tag;
    private final Grid grid;
    private final Panes<V, A> cells;
    private final BinaryOperator<A> merge;
    private final Sink<K, Windowed<K, A>> next;

    PanedWindows(Name name, Grid grid, Aggregate<? super V, A> aggregate, Sink<K, Windowed<K, A>> next) {
        this.byStart = new MapSpec<>(name.state("panes-" + grid.label()), Codecs.LONG, aggregate.codec());
        this.tag = name.tag("");
        this.grid = grid;
        this.cells = new Panes<>(name, byStart, grid, aggregate);
        this.merge = aggregate.merge().orElseThrow();
        this.next = next;
    }

    @Override
    public List<StateSpec> states() {
        return List.of(byStart);
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.EVENT_TIME);
    }

    @Override
    public void accept(K key, V value, Context context) {
        cells.accept(value, context);
    }

    @Override
    public Optional<Panes<V, ?>> panes() {
        return Optional.of(cells);
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        MapState<Long, A> panes = context.state(byStart);
        long start = grid.startOfClosed(timer);
        long end = start + grid.size();
        if (grid.floor(start, grid.slide()) != start) {
            // It was set for other windows, whose state an upgrade has abandoned.
            return;
        }
        long nextStart = start + grid.slide();
        A result = null;
        boolean shared = false;
        for (Map.Entry<Long, A> pane : panes.entries(start, end)) {
            result = result == null ? pane.getValue() : merge.apply(result, pane.getValue());
            if (pane.getKey() < nextStart) {
                panes.remove(pane.getKey());
            } else {
                shared = true;
            }
        }
        if (shared) {
            awaitWindow(nextStart, context);
        }
        if (result != null) {
            next.accept(key, new Windowed<>(key, start, end, result), context);
        }
    }

    /** The next window may have no pane, and then gives nothing. */
    @Override
    public Optional<Timer> successorOf(Timer skipped) {
        return skipped.tag().equals(tag)
                ? Optional.of(
                        grid.closing(grid.startOfClosed(skipped) + grid.slide()).tagged(tag))
                : Optional.empty();
    }

    private void awaitWindow(long start, Context context) {
        context.timers().set(grid.closing(start).tagged(tag));
    }
}
