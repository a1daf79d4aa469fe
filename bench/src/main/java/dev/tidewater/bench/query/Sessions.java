package dev.tidewater.bench.query;

import dev.tidewater.bench.query.AuctionSite.Bid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;

/** NEXMark's query 11: how many bids a person made in each session. */
public final class Sessions implements Query {
    private final AuctionSite site;
    private final long gap;
    private final Watermark watermark;
    private final Map<Long, List<Session>> byBidder = new HashMap<>();
    private final NavigableSet<Session> byEnd =
            new TreeSet<>(Comparator.comparingLong(Session::end).thenComparingLong(Session::bidder));

    /** It ends a gap after its last bid. */
    record Session(long bidder, long bids, long start, long end) {
        boolean overlaps(Session other) {
            return start < other.end && other.start < end;
        }

        Session plus(Session other) {
            return new Session(bidder, bids + other.bids, Math.min(start, other.start), Math.max(end, other.end));
        }
    }

    public Sessions(AuctionSite site, int partitions, Duration gap) {
        this.site = site;
        this.gap = gap.toMillis();
        this.watermark = new Watermark(partitions);
    }

    @Override
    public List<String> inputs() {
        return List.of(AuctionSite.BIDS);
    }

    @Override
    public String output() {
        return "nexmark-q11";
    }

    @Override
    public Class<? extends Record> resultType() {
        return Session.class;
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
        add(new Session(bid.bidder(), 1, bid.time(), bid.time() + gap));
        watermark.advance(partition, bid.time());
        while (!byEnd.isEmpty() && watermark.closes(byEnd.first().end())) {
            Session ended = byEnd.removeFirst();
            List<Session> own = Objects.requireNonNull(byBidder.get(ended.bidder()));
            own.remove(ended);
            if (own.isEmpty()) {
                byBidder.remove(ended.bidder());
            }
            due.accept(new Row(output(), ended.bidder(), ended));
        }
    }

    @Override
    public long liveEntries() {
        return byEnd.size();
    }

    private void add(Session single) {
        List<Session> own = byBidder.computeIfAbsent(single.bidder(), _ -> new ArrayList<>(1));
        Session merged = single;
        for (Iterator<Session> others = own.iterator(); others.hasNext(); ) {
            Session other = others.next();
            if (other.overlaps(single)) {
                merged = merged.plus(other);
                others.remove();
                byEnd.remove(other);
            }
        }
        own.add(merged);
        byEnd.add(merged);
    }
}
