package dev.tidewater.bench.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.query.AuctionSite.Auction;
import dev.tidewater.bench.query.AuctionSite.Bid;
import dev.tidewater.bench.query.AuctionSite.Person;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which event makes a result due decides its latency, and no comparison with a job would show a late one. */
class QueriesTest {
    private static final AuctionSite SITE = new AuctionSite(1, 1000, 1000, Duration.ZERO);
    private static final Duration TEN_SECONDS = Duration.ofSeconds(10);

    @Test
    void anAuctionThatComesBeforeItsSellerIsDueWithTheSeller() {
        Query query = new LocalItems(SITE);

        assertThat(apply(query, 0, auction(7, 0))).isEmpty();
        assertThat(apply(query, 0, person(7, 0))).containsExactly(new LocalItems.Item("Ada", "Salem", "OR", 1));
    }

    @Test
    void aWindowIsDueWithTheEventThatTakesTheLastPartitionPastItsEndAndTheLateness() {
        Query query = new HotItems(SITE, 2, TEN_SECONDS, TEN_SECONDS);

        assertThat(apply(query, 0, new Bid(5, 1, 1, 9_999))).isEmpty();
        assertThat(apply(query, 0, new Bid(5, 1, 1, 15_000))).isEmpty();
        assertThat(apply(query, 1, new Bid(6, 1, 1, 13_999))).isEmpty();
        assertThat(apply(query, 1, new Bid(6, 1, 1, 14_000))).containsExactly(new HotItems.Item(10_000, 5, 1));
    }

    @Test
    void aWindowOverTwoTopicsWaitsForBoth() {
        Query query = new NewSellers(SITE, 1, TEN_SECONDS);
        apply(query, 0, person(7, 0));
        apply(query, 0, auction(7, 1));

        assertThat(apply(query, 0, person(8, 14_000))).isEmpty();
        assertThat(apply(query, 0, auction(9, 14_000))).containsExactly(new NewSellers.Seller(7, "Ada", 0));
    }

    @Test
    void aDelayedBidJoinsTwoSessions() {
        Query query = new Sessions(SITE, 1, TEN_SECONDS);
        apply(query, 0, new Bid(5, 1, 1, 0));
        apply(query, 0, new Bid(5, 1, 1, 11_000));
        apply(query, 0, new Bid(5, 1, 1, 9_000));

        assertThat(apply(query, 0, new Bid(5, 2, 1, 24_999))).isEmpty();
        assertThat(apply(query, 0, new Bid(5, 2, 1, 25_000))).containsExactly(new Sessions.Session(1, 3, 0, 21_000));
    }

    private static Person person(long id, long time) {
        return new Person(id, "Ada", "", "Salem", "OR", time);
    }

    private static Auction auction(long seller, long time) {
        return new Auction(1, "", seller, 10, 0, 0, time);
    }

    private static List<Record> apply(Query query, int partition, Record event) {
        List<Record> due = new ArrayList<>();
        query.apply(new Row("", 0, event), partition, row -> due.add(row.value()));
        return due;
    }
}
