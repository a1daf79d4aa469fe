package dev.tidewater.bench.query;

import dev.tidewater.bench.query.AuctionSite.Bid;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** NEXMark's query 5: the auctions with the most bids in each sliding window. */
public final class HotItems implements Query {
    private final AuctionSite site;
    private final long size;
    private final long slide;
    private final Watermark watermark;

    /** The bids for each auction in each slide, by the slide's start. */
    private final NavigableMap<Long, Map<Long, Long>> slides = new TreeMap<>();

    private long nextEnd;

    record Item(long windowEnd, long auction, long bids) {}

    /** The size must be a multiple of the slide. */
    public HotItems(AuctionSite site, int partitions, Duration size, Duration slide) {
        this.site = site;
        this.size = size.toMillis();
        this.slide = slide.toMillis();
        this.watermark = new Watermark(partitions);
        this.nextEnd = this.slide;
    }

    @Override
    public List<String> inputs() {
        return List.of(AuctionSite.BIDS);
    }

    @Override
    public String output() {
        return "nexmark-q5";
    }

    @Override
    public Class<? extends Record> resultType() {
        return Item.class;
    }

    @Override
    public long historyEvents() {
        return site.historyEvents();
    }

    @Override
    public Row event(long number) {
        return site.bid(number);
    }

    @Override
    public void apply(Row event, int partition, Consumer<Row> due) {
        Bid bid = (Bid) event.value();
        slides.computeIfAbsent(bid.time() / slide * slide, _ -> new HashMap<>()).merge(bid.auction(), 1L, Long::sum);
        watermark.advance(partition, bid.time());
        for (; watermark.closes(nextEnd); nextEnd += slide) {
            close(nextEnd, due);
        }
    }

    @Override
    public long liveEntries() {
        return slides.values().stream().mapToLong(Map::size).sum();
    }

    private void close(long end, Consumer<Row> due) {
        Map<Long, Long> counts = new HashMap<>();
        slides.subMap(end - size, end)
                .values()
                .forEach(part -> part.forEach((auction, bids) -> counts.merge(auction, bids, Long::sum)));
        slides.remove(end - size);
        long most = counts.isEmpty() ? 0 : Collections.max(counts.values());
        counts.forEach((auction, bids) -> {
            if (bids == most) {
                due.accept(new Row(output(), auction, new Item(end, auction, bids)));
            }
        });
    }
}
