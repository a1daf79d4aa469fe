package dev.tidewater.api.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.MendRule;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One cell and one timer for each window: tumbling windows, and sliding ones whose aggregates cannot merge. */
final class SeparateWindows<K, V, A> implements Operator<K, V> {
    private final MapSpec<Long, A> byStart;
    private final String tag;
    private final Grid grid;
    private final Aggregate<? super V, A> aggregate;
    private final Sink<K, Windowed<K, A>> next;
    private final Optional<Partials<K, V, ?>> partials;

    SeparateWindows(Name name, Grid grid, Aggregate<? super V, A> aggregate, Sink<K, Windowed<K, A>> next) {
        this.byStart = new MapSpec<>(name.state("windows-" + grid.label()), Codecs.LONG, aggregate.codec());
        this.tag = name.tag("");
        this.grid = grid;
        this.aggregate = aggregate;
        this.next = next;
        this.partials = grid.size() == grid.slide()
                ? Optional.of(new Panes<K, V, A>(name, byStart, grid, aggregate).partials())
                : Optional.empty();
    }

    /** A tumbling window is one pane. */
    @Override
    public Optional<Partials<K, V, ?>> partials() {
        return partials;
    }

    @Override
    public Map<String, MendRule<?>> mendRules() {
        return Map.of(byStart.name(), MendRule.asGiven());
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
        MapState<Long, A> windows = context.state(byStart);
        long millis = context.timestampMillis();
        for (long start = grid.firstStart(millis); start <= millis; start += grid.slide()) {
            A soFar = windows.get(start);
            if (soFar == null) {
                context.timers().set(grid.closing(start).tagged(tag));
            }
            windows.put(start, aggregate.add(soFar, value));
        }
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        MapState<Long, A> windows = context.state(byStart);
        long start = grid.startOfClosed(timer);
        long end = start + grid.size();
        A result = windows.get(start);
        if (result != null) {
            windows.remove(start);
            next.accept(key, new Windowed<>(key, start, end, result), context);
        }
    }
}
