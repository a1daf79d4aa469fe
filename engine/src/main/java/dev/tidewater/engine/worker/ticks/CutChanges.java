package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.Tick;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Goes through the ticks from some time on, and finds each change of the broadcast tables. It bisects over those in which nothing changes. */
public final class CutChanges {
    private final InputOrder order;
    private final long fromMillis;
    private final Predicate<TableCut> isWhole;
    private final Deque<RecordWindow> found = new ArrayDeque<>();
    private TableCut known;
    private long unchangedMillis = WatermarkRule.NONE;
    private long page = TickSearch.FROM_THE_END;
    private boolean isSearching;
    private boolean hasEnded;

    /**
     * @param known the changes in this cut are no news
     * @param isWhole whether a cut names every table that matters
     */
    public CutChanges(InputOrder order, long fromMillis, TableCut known, Predicate<TableCut> isWhole) {
        this.order = order;
        this.fromMillis = fromMillis;
        this.known = known;
        this.isWhole = isWhole;
    }

    /** The window of the next change, as if it were a record. It is null at the end, and while ticks are being read, which wakes the term. */
    public @Nullable RecordWindow next() {
        while (found.isEmpty() && !isSearching && !hasEnded) {
            isSearching = true;
            TickSearch.findFirst(order.ticks(), this::isNews, fromMillis, page, this::onFound);
        }
        return found.pollFirst();
    }

    /** Whether the ticks have no more. */
    public boolean hasEnded() {
        return hasEnded && found.isEmpty();
    }

    /** The tables had no change beyond those that it has found until this time, unless it is {@link WatermarkRule#NONE}. */
    public long unchangedMillis() {
        return unchangedMillis;
    }

    private boolean isNews(Tick tick) {
        return isWhole.test(tick.cut()) && !known.includes(tick.cut());
    }

    /** Ticks that are written together can change places, so the last one without a change may be on the next page. */
    private void onFound(TickSearch.Found near) {
        page = near.page();
        if (page < order.ticks().lastPage()) {
            order.ticks().page(page + 1, following -> take(near.ticks(), following));
        } else {
            take(near.ticks(), List.of());
        }
    }

    private void take(List<Tick> near, List<Tick> following) {
        long lastMillis = near.stream().mapToLong(Tick::askedMillis).max().orElse(WatermarkRule.NONE);
        List<Tick> ticks = Stream.concat(near.stream(), following.stream())
                .filter(tick -> tick.askedMillis() >= fromMillis && tick.askedMillis() <= lastMillis)
                .sorted(Comparator.comparingLong(Tick::askedMillis))
                .toList();
        for (Tick tick : ticks) {
            if (isNews(tick)) {
                TableCut cut = tick.cut().laterOf(known);
                found.add(new RecordWindow(unchangedMillis, tick.answeredMillis(), false, known, cut));
                known = cut;
            }
            if (isWhole.test(tick.cut())) {
                unchangedMillis = Math.max(unchangedMillis, tick.askedMillis());
            }
        }
        hasEnded = found.isEmpty();
        isSearching = false;
        order.wake().run();
    }
}
