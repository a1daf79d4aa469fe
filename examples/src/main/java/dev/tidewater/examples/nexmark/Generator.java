package dev.tidewater.examples.nexmark;

import dev.tidewater.examples.nexmark.Event.Auction;
import dev.tidewater.examples.nexmark.Event.Bid;
import dev.tidewater.examples.nexmark.Event.Person;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Makes up an auction site. Of every 50 events one is a person, three are auctions and the rest are bids; most bids and
 * auctions belong to a few hot items and people, who change as time goes on; and an event may name a person or an auction
 * that is yet to come. Events have no padding, so they are smaller than other suites' and rates cannot be compared.
 *
 * @param eventsPerSecond in event time
 * @param disorder one event in ten is behind its place by up to this much, and one in a thousand by up to ten times it
 */
public record Generator(long seed, long startMillis, int eventsPerSecond, Duration disorder) {
    private static final int ROUND = 50;
    private static final int AUCTIONS_PER_ROUND = 3;
    private static final int ACTIVE_PERSONS = 1000;
    private static final int OPEN_AUCTIONS = 100;
    private static final int HOT_FOR = 100;
    private static final int AHEAD = 10;
    private static final int FIRST_CATEGORY = 10;
    private static final int CATEGORIES = 5;

    private static final List<String> GIVEN = List.of("Ada", "Bo", "Chidi", "Dana", "Emil", "Farah", "Gus", "Hana");
    private static final List<String> FAMILY = List.of("Ito", "Jones", "Kaur", "Lopez", "Meyer", "Novak", "Okafor");
    private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
    private static final List<String> CITIES = List.of("Tucson", "Fresno", "Boise", "Salem", "Tacoma", "Casper");

    /** Prints one topic's share of some events as lines of key, tab and value, for {@code kcat -P -K'\t'}. */
    public static void main(String[] arguments) {
        if (arguments.length != 2 || !Event.TOPICS.contains(arguments[0])) {
            System.err.println("Give one of the topics " + Event.TOPICS + ", and the number of events in all three.");
            System.exit(2);
        }
        Generator generator = new Generator(0, 0, 10_000, Duration.ofSeconds(3));
        LongStream.range(0, Long.parseLong(arguments[1]))
                .mapToObj(generator::event)
                .filter(event -> event.topic().equals(arguments[0]))
                .forEach(event -> System.out.println(
                        event.key() + "\t" + new String(Event.toJson(event), StandardCharsets.UTF_8)));
    }

    /** The same number always gives the same event. */
    public Event event(long number) {
        SplittableRandom random = new SplittableRandom(new SplittableRandom(seed).nextLong() + number);
        long time = startMillis + number * 1000 / eventsPerSecond - delay(random);
        long round = number / ROUND;
        int place = (int) (number % ROUND);
        if (place == 0) {
            return person(round, time, random);
        }
        if (place <= AUCTIONS_PER_ROUND) {
            long id = round * AUCTIONS_PER_ROUND + place - 1;
            long seller = pick(round, ACTIVE_PERSONS, 0.75, random);
            int category = FIRST_CATEGORY + random.nextInt(CATEGORIES);
            return new Auction(id, "lot " + id, seller, category, price(random), time + random.nextLong(60_000), time);
        }
        long auction = pick((round + 1) * AUCTIONS_PER_ROUND - 1, OPEN_AUCTIONS, 0.5, random);
        return new Bid(auction, pick(round, ACTIVE_PERSONS, 0.75, random), price(random), time);
    }

    /**
     * An event that joins with nothing, under a key of the caller's choice. One in each partition of each topic, far in the
     * future, closes all earlier windows.
     */
    public static Event closing(String topic, long key, long time) {
        return switch (topic) {
            case Event.PERSONS -> new Person(key, "", "", "", "", time);
            case Event.AUCTIONS -> new Auction(key, "", Long.MIN_VALUE, 0, 0, time, time);
            default -> new Bid(key, Long.MIN_VALUE, 0, time);
        };
    }

    private long delay(SplittableRandom random) {
        int luck = random.nextInt(1000);
        return luck >= 100 ? 0 : random.nextLong(disorder.toMillis() * (luck == 0 ? 10 : 1) + 1);
    }

    private static Person person(long id, long time, SplittableRandom random) {
        String name = GIVEN.get(random.nextInt(GIVEN.size())) + " " + FAMILY.get(random.nextInt(FAMILY.size()));
        int home = random.nextInt(STATES.size());
        return new Person(id, name, "user" + id + "@example.com", CITIES.get(home), STATES.get(home), time);
    }

    private static long pick(long newest, int recent, double hotShare, SplittableRandom random) {
        return random.nextDouble() < hotShare
                ? newest - newest % HOT_FOR
                : random.nextLong(Math.max(0, newest - recent), newest + AHEAD);
    }

    /** In cents, spread evenly over six orders of magnitude. */
    private static long price(SplittableRandom random) {
        return Math.round(100 * StrictMath.pow(10, 6 * random.nextDouble()));
    }
}
