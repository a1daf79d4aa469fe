package dev.tidewater.bench.query;

import dev.tidewater.bench.oracle.Mix;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * NEXMark's events, with its usual mix and skew. A round is one person, three auctions and 46 bids. Half of the bids are
 * for one hot auction, and three quarters of bids and auctions come from one hot person; both change every hundred ids.
 * The rest are spread over the newest ids, and a few that are yet to come. Only the events that a query reads are made.
 *
 * @param eventsPerSecond of those that are made, in event time, which starts at 0
 * @param population how many of the newest people, or of the newest auctions, are active
 * @param history the event time that passes before live traffic
 */
public record AuctionSite(long seed, int eventsPerSecond, int population, Duration history) {
    /** More than any event is delayed, so that none is late. */
    public static final Duration LATENESS = Duration.ofSeconds(4);

    static final String PERSONS = "persons";
    static final String AUCTIONS = "auctions";
    static final String BIDS = "bids";

    private static final int AUCTIONS_PER_ROUND = 3;
    private static final int BIDS_PER_ROUND = 46;
    private static final int HOT_FOR = 100;
    private static final int AHEAD = 10;
    private static final int MAX_DELAY_MILLIS = 3000;

    private static final List<String> NAMES = List.of("Ada Ito", "Bo Jones", "Chidi Kaur", "Dana Lopez", "Emil Meyer");
    private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
    private static final List<String> CITIES = List.of("Tucson", "Fresno", "Boise", "Salem", "Tacoma", "Casper");

    record Person(long id, String name, String email, String city, String state, long time) {}

    record Auction(long id, String item, long seller, int category, long initialBid, long expires, long time) {}

    record Bid(long auction, long bidder, long price, long time) {}

    long historyEvents() {
        return history.toSeconds() * eventsPerSecond;
    }

    /** The first person has the id 0, so the population builds up as people register. */
    Row personOrAuction(long number) {
        SplittableRandom random = new SplittableRandom(Mix.mix(seed, number));
        long time = time(number, random);
        long round = number / (1 + AUCTIONS_PER_ROUND);
        long place = number % (1 + AUCTIONS_PER_ROUND);
        if (place == 0) {
            String name = NAMES.get(random.nextInt(NAMES.size()));
            int home = random.nextInt(STATES.size());
            String email = "user" + round + "@example.com";
            return new Row(PERSONS, round, new Person(round, name, email, CITIES.get(home), STATES.get(home), time));
        }
        long id = round * AUCTIONS_PER_ROUND + place - 1;
        long seller = pick(round, 0.75, random);
        int category = 10 + random.nextInt(5);
        long expires = time + random.nextLong(60_000);
        return new Row(AUCTIONS, id, new Auction(id, "lot " + id, seller, category, price(random), expires, time));
    }

    /** The whole population is there from the first bid. */
    Row bid(long number) {
        SplittableRandom random = new SplittableRandom(Mix.mix(seed, number));
        long time = time(number, random);
        long round = population + number / BIDS_PER_ROUND;
        long auction = pick(round * AUCTIONS_PER_ROUND, 0.5, random);
        return new Row(BIDS, auction, new Bid(auction, pick(round, 0.75, random), price(random), time));
    }

    /** One event in ten is out of order. */
    private long time(long number, SplittableRandom random) {
        long delay = random.nextInt(10) == 0 ? random.nextInt(MAX_DELAY_MILLIS) : 0;
        return Math.max(0, number * 1000 / eventsPerSecond - delay);
    }

    private long pick(long newest, double hotShare, SplittableRandom random) {
        return random.nextDouble() < hotShare
                ? newest - newest % HOT_FOR
                : random.nextLong(Math.max(0, newest - population), newest + AHEAD);
    }

    private static long price(SplittableRandom random) {
        return Math.round(100 * Math.pow(10, 6 * random.nextDouble()));
    }
}
