package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;

/** The state of fixed windows in which a record changes just one cell. */
final class Panes<K, V, A> implements Partials.Target<K, A> {
    private final Name name;
    private final MapSpec<Long, A> byStart;
    private final Grid grid;
    private final long paneMillis;
    private final String tag;
    private final Aggregate<? super V, A> aggregate;

    Panes(Name name, MapSpec<Long, A> byStart, Grid grid, Aggregate<? super V, A> aggregate) {
        this.name = name;
        this.byStart = byStart;
        this.grid = grid;
        this.paneMillis = grid.pane();
        this.tag = name.tag("");
        this.aggregate = aggregate;
    }

    Partials<K, V, A> partials() {
        return new Partials<>(
                name,
                byStart.name(),
                aggregate,
                this::startOf,
                this,
                aggregate.merge().isPresent());
    }

    void accept(K key, V value, Context context) {
        add(key, soFar -> aggregate.add(soFar, value), context);
    }

    @Override
    public void admit(Context context) {
        Route.requireOnTime(name, context.timestampMillis(), 0, context);
    }

    @Override
    public boolean passesResultsOn() {
        return false;
    }

    /** A new pane sets the timer of its first window. */
    @Override
    public void add(K key, Addition<A> addition, Context context) {
        MapState<Long, A> cells = context.state(byStart);
        long start = startOf(context.timestampMillis());
        A soFar = cells.get(start);
        if (soFar == null) {
            context.timers().set(grid.closing(grid.firstStart(start)).tagged(tag));
        }
        cells.put(start, addition.to(soFar));
    }

    private long startOf(long millis) {
        return grid.floor(millis, paneMillis);
    }
}
