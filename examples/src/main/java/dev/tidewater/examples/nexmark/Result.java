package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Output;
import dev.tidewater.codecs.JsonCodec;

/** A row of a query's answer. Each query has a topic. */
public sealed interface Result {
    Output<Long, LocalItem> Q3 = Output.appends("nexmark-q3", DecimalCodec.ID, JsonCodec.of(LocalItem.class));
    Output<Long, HotItem> Q5 = Output.appends("nexmark-q5", DecimalCodec.ID, JsonCodec.of(HotItem.class));
    Output<Long, NewSeller> Q8 = Output.appends("nexmark-q8", DecimalCodec.ID, JsonCodec.of(NewSeller.class));
    Output<Long, Visit> Q11 = Output.appends("nexmark-q11", DecimalCodec.ID, JsonCodec.of(Visit.class));

    /** Query 3: an auction in category 10 whose seller lives in Oregon, Idaho or California. */
    record LocalItem(String name, String city, String state, long auction) implements Result {}

    /** Query 5: an auction that had the most bids in a window. Auctions that tie each get a row. */
    record HotItem(long windowEnd, long auction, long bids) implements Result {}

    /** Query 8: a person who registered and opened an auction within one window. */
    record NewSeller(long id, String name, long windowStart) implements Result {}

    /** Query 11: the number of a person's bids in one session. */
    record Visit(long bidder, long bids, long start, long end) implements Result {}
}
