package dev.tidewater.bench.query;

import dev.tidewater.bench.query.AuctionSite.Auction;
import dev.tidewater.bench.query.AuctionSite.Person;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** NEXMark's query 8: the people who registered and opened an auction in the same tumbling window. */
public final class NewSellers implements Query {
    private final AuctionSite site;
    private final int partitions;
    private final long size;
    private final Watermark watermark;
    private final NavigableMap<Long, Window> byStart = new TreeMap<>();

    record Seller(long id, String name, long windowStart) {}

    private static final class Window {
        final Map<Long, String> names = new HashMap<>();
        final Set<Long> sellers = new HashSet<>();
        long people;
    }

    public NewSellers(AuctionSite site, int partitions, Duration size) {
        this.site = site;
        this.partitions = partitions;
        this.size = size.toMillis();
        this.watermark = new Watermark(2 * partitions);
    }

    @Override
    public List<String> inputs() {
        return List.of(AuctionSite.PERSONS, AuctionSite.AUCTIONS);
    }

    @Override
    public String output() {
        return "nexmark-q8";
    }

    @Override
    public Class<? extends Record> resultType() {
        return Seller.class;
    }

    @Override
    public long historyEvents() {
        return site.historyEvents();
    }

    @Override
    public Row event(long number) {
        return site.personOrAuction(number);
    }

    @Override
    public void apply(Row event, int partition, Consumer<Row> due) {
        if (event.value() instanceof Person person) {
            Window window = windowAt(person.time());
            window.names.put(person.id(), person.name());
            window.people += window.sellers.contains(person.id()) ? 0 : 1;
            watermark.advance(partition, person.time());
        } else if (event.value() instanceof Auction auction) {
            Window window = windowAt(auction.time());
            boolean isNew = window.sellers.add(auction.seller()) && !window.names.containsKey(auction.seller());
            window.people += isNew ? 1 : 0;
            watermark.advance(partitions + partition, auction.time());
        }
        while (watermark.closes(byStart.firstKey() + size)) {
            long start = byStart.firstKey();
            Window window = byStart.pollFirstEntry().getValue();
            window.names.forEach((id, name) -> {
                if (window.sellers.contains(id)) {
                    due.accept(new Row(output(), id, new Seller(id, name, start)));
                }
            });
        }
    }

    @Override
    public long liveEntries() {
        return byStart.values().stream().mapToLong(window -> window.people).sum();
    }

    private Window windowAt(long time) {
        return byStart.computeIfAbsent(time / size * size, _ -> new Window());
    }
}
