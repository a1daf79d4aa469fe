package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Codec;
import dev.tidewater.codecs.JsonCodec;
import java.util.List;

/** What happens on the auction site. Each kind has a topic, as JSON under a key in decimal digits. */
public sealed interface Event {
    String PERSONS = "persons";
    String AUCTIONS = "auctions";
    String BIDS = "bids";
    List<String> TOPICS = List.of(PERSONS, AUCTIONS, BIDS);

    /** When it happened, in milliseconds. */
    long time();

    String topic();

    long key();

    /** Somebody registers. */
    record Person(long id, String name, String email, String city, String state, long time) implements Event {
        public static final Codec<Person> JSON = JsonCodec.of(Person.class);

        @Override
        public String topic() {
            return PERSONS;
        }

        @Override
        public long key() {
            return id;
        }
    }

    /** Something is put up for sale. */
    record Auction(long id, String item, long seller, int category, long initialBid, long expires, long time)
            implements Event {
        public static final Codec<Auction> JSON = JsonCodec.of(Auction.class);

        @Override
        public String topic() {
            return AUCTIONS;
        }

        @Override
        public long key() {
            return id;
        }
    }

    /** Somebody offers a price. */
    record Bid(long auction, long bidder, long price, long time) implements Event {
        public static final Codec<Bid> JSON = JsonCodec.of(Bid.class);

        @Override
        public String topic() {
            return BIDS;
        }

        @Override
        public long key() {
            return auction;
        }
    }

    static byte[] toJson(Event event) {
        if (event instanceof Person person) {
            return Person.JSON.encode(person);
        }
        return event instanceof Auction auction ? Auction.JSON.encode(auction) : Bid.JSON.encode((Bid) event);
    }

    static Event fromJson(String topic, byte[] json) {
        Codec<? extends Event> codec = switch (topic) {
            case PERSONS -> Person.JSON;
            case AUCTIONS -> Auction.JSON;
            case BIDS -> Bid.JSON;
            default -> throw new IllegalArgumentException(topic + " is not one of " + TOPICS);
        };
        return codec.decode(json, 0, json.length);
    }
}
