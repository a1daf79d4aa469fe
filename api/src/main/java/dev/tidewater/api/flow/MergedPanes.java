package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapState;
import dev.tidewater.api.spi.PaneSpans;
import dev.tidewater.api.spi.StoredFormats;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Merges the panes of a sliding window that has ended, within one call. It reads about the logarithm of their number.
 *
 * <p>A <em>span</em> is 16, 32, 64 or more panes, and begins at a multiple of its length. No record can change the panes of a window that
 * has ended, so a span's aggregate is stored once it has been worked out, and later windows use it. One that is missing is worked out
 * from its halves, which gives the same.
 */
final class MergedPanes<A> {
    /** So many panes are merged as they are, however far apart they lie. A quiet key therefore has no spans. */
    static final int FEW = 8;

    private static final int LOWEST_LEVEL = 4;

    /** Half of what a call may write. Spans beyond that are left to later windows. */
    private static final int MAX_BYTES_PER_CALL = 4 << 20;

    private final MapState<Long, A> cells;
    private final Aggregate<?, A> aggregate;
    private final BinaryOperator<A> merge;
    private final Context context;
    private final long paneMillis;
    private final long startMillis;

    /** Panes are numbered. These are the window's first, the next window's, and the one after the window's last. */
    private final long first;

    private final long nextFirst;
    private final long end;

    MergedPanes(MapState<Long, A> cells, Aggregate<?, A> aggregate, Grid grid, long startMillis, Context context) {
        this.cells = cells;
        this.aggregate = aggregate;
        this.merge = aggregate.merge().orElseThrow();
        this.context = context;
        this.paneMillis = grid.pane();
        this.startMillis = startMillis;
        this.first = Math.floorDiv(startMillis, paneMillis);
        this.nextFirst = first + grid.slide() / paneMillis;
        this.end = first + grid.size() / paneMillis;
    }

    static <A> @Nullable A mergeAll(Iterable<Map.Entry<Long, A>> panes, BinaryOperator<A> merge) {
        A result = null;
        for (Map.Entry<Long, A> pane : panes) {
            result = result == null ? pane.getValue() : merge.apply(result, pane.getValue());
        }
        return result;
    }

    /** Also deletes the spans that no later window has. */
    @Nullable
    A result() {
        long from = (first + (1 << LOWEST_LEVEL) - 1) >> LOWEST_LEVEL << LOWEST_LEVEL;
        long until = end >> LOWEST_LEVEL << LOWEST_LEVEL;
        boolean hasSpans = from < until && PaneSpans.canBeginAt(first) && PaneSpans.canBeginAt(end);
        if (!hasSpans || !StoredFormats.keepsPaneSpans(context)) {
            return ofPanes(first, end);
        }
        A result = ofPanes(first, from);
        for (long pane = from; pane < until; ) {
            int level =
                    Math.min(Long.numberOfTrailingZeros(pane), Long.SIZE - 1 - Long.numberOfLeadingZeros(until - pane));
            result = both(result, ofSpan(pane, level));
            pane += 1L << level;
        }
        if (from < nextFirst) {
            cells.scan(PaneSpans.keyOf(from, 0), PaneSpans.keyOf(nextFirst, 0))
                    .forEach(span -> cells.remove(span.getKey()));
        }
        return both(result, ofPanes(until, end));
    }

    private @Nullable A ofSpan(long from, int level) {
        A stored = cells.get(PaneSpans.keyOf(from, level));
        if (stored != null) {
            return stored;
        }
        long until = from + (1L << level);
        List<Map.Entry<Long, A>> some = cells.scan(millisOf(from), millisOf(until)).limit(FEW + 1).stream()
                .toList();
        if (some.size() <= FEW) {
            return mergeAll(some, merge);
        }
        A result = level == LOWEST_LEVEL
                ? ofPanes(from, until)
                : both(ofSpan(from, level - 1), ofSpan((from + until) >> 1, level - 1));
        if (result != null
                && from >= nextFirst
                && context.bytesSoFar() + aggregate.codec().encode(result).length <= MAX_BYTES_PER_CALL) {
            cells.put(PaneSpans.keyOf(from, level), result);
        }
        return result;
    }

    private @Nullable A ofPanes(long from, long until) {
        return from == until ? null : mergeAll(cells.scan(millisOf(from), millisOf(until)), merge);
    }

    private long millisOf(long pane) {
        return startMillis + (pane - first) * paneMillis;
    }

    private @Nullable A both(@Nullable A earlier, @Nullable A later) {
        return earlier == null ? later : later == null ? earlier : merge.apply(earlier, later);
    }
}
