package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.worker.ticks.TickSearch.Found;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the ticks in which tables answered again after a stall. It reads the pages of a stall once, however many records came in it. */
final class TableReturns {
    /** From the first page on, and before the other, no tick has both the table and the record at this offset. */
    private record Stall(long firstPage, long untilPage, long offset) {}

    private final TickPages pages;
    private final Partition partition;
    private final Map<String, Stall> lastStalls = new HashMap<>();

    TableReturns(TickPages pages, Partition partition) {
        this.pages = pages;
        this.partition = partition;
    }

    /** Adds, for each of some tables, the next ticks that have both it and a record. One from before the stall may have been written late. */
    void addTo(Found near, long offset, int leaderEpoch, List<String> topics, long fromMillis, Consumer<Found> then) {
        if (topics.isEmpty()) {
            then.accept(near);
            return;
        }
        String topic = topics.getFirst();
        Stall stall = stallAt(near.page() + 1, offset, topic);
        Predicate<Tick> hasBoth = tick -> tick.cut().names(topic) && tick.has(partition, offset, leaderEpoch);
        TickSearch.findNext(pages, hasBoth, fromMillis, stall.untilPage(), far -> {
            if (!pages.isMissing()) {
                lastStalls.put(topic, new Stall(stall.firstPage(), far.page(), offset));
            }
            Found both = new Found(
                    Stream.concat(near.ticks().stream(), far.ticks().stream()).toList(), near.page());
            addTo(both, offset, leaderEpoch, topics.subList(1, topics.size()), fromMillis, then);
        });
    }

    private Stall stallAt(long page, long offset, String topic) {
        Stall last = lastStalls.get(topic);
        return last != null
                        && last.offset() <= offset
                        && last.firstPage() <= page
                        && page <= last.untilPage()
                        && last.untilPage() <= pages.lastPage()
                ? last
                : new Stall(page, page, offset);
    }
}
