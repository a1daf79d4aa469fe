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

/**
 * Sliding windows from panes: a record changes one pane, and a window {@linkplain MergedPanes merges} its panes when it ends. A new pane sets the
 * timer of its first window only. Each window that ends sets the next one's, while they have a pane in common.
 */
final class PanedWindows<K, V, A> implements Operator<K, V> {
    private final MapSpec<Long, A> byStart;
    private final String tag;
    private final Grid grid;
    private final Panes<K, V, A> cells;
    private final Aggregate<? super V, A> aggregate;
    private final Sink<K, Windowed<K, A>> next;

    PanedWindows(Name name, Grid grid, Aggregate<? super V, A> aggregate, Sink<K, Windowed<K, A>> next) {
        this.byStart = new MapSpec<>(name.state("panes-" + grid.label()), Codecs.LONG, aggregate.codec());
        this.tag = name.tag("");
        this.grid = grid;
        this.cells = new Panes<>(name, byStart, grid, aggregate);
        this.aggregate = aggregate;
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
        cells.accept(key, value, context);
    }

    @Override
    public Optional<Partials<K, V, ?>> partials() {
        return Optional.of(cells.partials());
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
        List<Map.Entry<Long, A>> some =
                panes.scan(start, end).limit(MergedPanes.FEW + 1).stream().toList();
        boolean areAll = some.size() <= MergedPanes.FEW;
        A result = areAll
                ? MergedPanes.mergeAll(some, aggregate.merge().orElseThrow())
                : new MergedPanes<>(panes, aggregate, grid, start, context).result();
        boolean haveAllThatGo = areAll || some.get(MergedPanes.FEW).getKey() >= nextStart;
        for (Map.Entry<Long, A> pane : haveAllThatGo ? some : panes.scan(start, end)) {
            if (pane.getKey() >= nextStart) {
                awaitWindow(nextStart, context);
                break;
            }
            panes.remove(pane.getKey());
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
