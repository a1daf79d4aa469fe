package dev.tidewater.api.flow;

import java.util.function.BinaryOperator;

/**
 * Records grouped by key and window. Each window that has a record gives exactly one result, when the watermark reaches its
 * last millisecond, and is then deleted. No record comes after that, since late ones are set aside at their source.
 * For more results than that one, see {@link #withUpdates}.
 */
public final class WindowedFlow<K, V> {
    private final KeyedFlow<K, V> flow;
    private final Windows windows;

    WindowedFlow(KeyedFlow<K, V> flow, Windows windows) {
        this.flow = flow;
        this.windows = windows;
    }

    // Lets a result come early or be corrected. Off by default, since readers must then replace earlier results. Turn
    // it on with allowingLateness, or for early results. See journal/decisions/switches-that-are-off.md.
    /** Lets a window give early results, and corrections for late records. Sessions cannot, since a record can join two of them. */
    public UpdatingWindowedFlow<K, V> withUpdates() {
        if (windows instanceof Windows.Session) {
            throw new IllegalArgumentException("a session gives only one result; use process(...) for more");
        }
        Tiling tiling = windows instanceof Windows.Calendar calendar
                ? new CalendarTiling(calendar.unit(), calendar.zone())
                : Grid.of((Windows.Fixed) windows);
        return new UpdatingWindowedFlow<>(flow, tiling, UpdatingWindows.NEVER);
    }

    /** @param function must be associative, since it also merges partial results */
    public Flow<K, Windowed<K, V>> reduce(String name, BinaryOperator<V> function) {
        return aggregate(name, Aggregate.reducing(flow.valueCodec(), function));
    }

    public <A> Flow<K, Windowed<K, A>> aggregate(String name, Aggregate<? super V, A> aggregate) {
        if (windows instanceof Windows.Calendar) {
            if (flow.allowedLatenessMillis() > 0) {
                throw Route.refusingLateRecords(name);
            }
            return withUpdates()
                    .aggregate(name, aggregate)
                    .map(closed ->
                            new Windowed<>(closed.key(), closed.startMillis(), closed.endMillis(), closed.value()));
        }
        return flow.attach(name, null, (named, next) -> operator(named, aggregate, next));
    }

    private <A> Operator<K, V> operator(Name name, Aggregate<? super V, A> aggregate, Sink<K, Windowed<K, A>> next) {
        if (windows instanceof Windows.Session session) {
            return new SessionWindows<>(name, session.gap().toMillis(), aggregate, next);
        }
        Grid grid = Grid.of((Windows.Fixed) windows);
        return grid.size() > grid.slide() && aggregate.merge().isPresent()
                ? new PanedWindows<>(name, grid, aggregate, next)
                : new SeparateWindows<>(name, grid, aggregate, next);
    }
}
