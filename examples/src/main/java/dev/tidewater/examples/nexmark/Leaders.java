package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Codec;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.examples.nexmark.Result.HotItem;
import java.util.List;
import java.util.stream.Stream;

/** The auctions that share the highest count of bids seen so far for one window. */
record Leaders(long windowEnd, long bids, List<Long> auctions) {
    static final Codec<Leaders> CODEC = JsonCodec.of(Leaders.class);

    Leaders best(Leaders other) {
        if (bids != other.bids) {
            return bids > other.bids ? this : other;
        }
        return new Leaders(
                windowEnd,
                bids,
                Stream.concat(auctions.stream(), other.auctions.stream())
                        .sorted()
                        .toList());
    }

    List<HotItem> rows() {
        return auctions.stream()
                .map(auction -> new HotItem(windowEnd, auction, bids))
                .toList();
    }
}
