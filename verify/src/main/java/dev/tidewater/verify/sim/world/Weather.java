package dev.tidewater.verify.sim.world;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The troubles that are in force: small ones that strike at random, and links that are cut. */
public final class Weather {
    public static final String KAFKA = "kafka";
    public static final String STORE = "store";

    /** Something that may happen to any one message, call or task. */
    public enum Mishap {
        MESSAGE_LOST,
        MESSAGE_LATE,
        MESSAGE_DOUBLED,
        REQUEST_LOST,
        /** A call to the log takes effect long after it timed out. */
        REQUEST_LATE,
        ANSWER_LOST,
        REPLICATION_SLOW,
        TASK_LATE,
        /** A service answers just before its timeout, so that requests queue for their places. */
        SERVICE_SLOW,
        STORE_ERROR,
        STORE_SLOW,
        /** An upload or a delete reports failure but takes effect, perhaps much later. */
        STORE_UNSURE,
        DISK_ERROR,
        /** A bit flips on its way to the disk. */
        DISK_MISWRITE
    }

    /** Nothing gets from these hosts to those. */
    record Cut(Set<String> from, Set<String> to) {}

    private final Map<Mishap, Double> odds = new EnumMap<>(Mishap.class);
    private final List<Cut> cuts = new ArrayList<>();
    private final Map<String, List<Runnable>> heldRequests = new HashMap<>();
    private final Slowness slowness = new Slowness();
    private final Dice dice;
    private final Coverage coverage;
    private BooleanSupplier isCached = () -> false;

    Weather(Dice dice, Coverage coverage) {
        this.dice = dice;
        this.coverage = coverage;
    }

    public Slowness slowness() {
        return slowness;
    }

    public boolean strikes(Mishap mishap) {
        Double probability = odds.get(mishap);
        if (probability == null || !dice.chance(probability)) {
            return false;
        }
        coverage.reached(mishap);
        return true;
    }

    /** From now on the page cache has what this share of the reads want. It draws from dice of its own, so no other draw changes. */
    public void cachePages(double share, Dice ownDice) {
        isCached = () -> ownDice.chance(share);
    }

    public boolean isPageCached() {
        return isCached.getAsBoolean();
    }

    /** Returns what puts the odds back. */
    public Runnable raise(Mishap mishap, double probability) {
        odds.merge(mishap, probability, Double::sum);
        return () -> odds.computeIfPresent(mishap, (_, sum) -> sum - probability < 1e-9 ? null : sum - probability);
    }

    /** Returns what mends the link. */
    public Runnable cut(Set<String> from, Set<String> to) {
        Cut cut = new Cut(from, to);
        cuts.add(cut);
        return () -> cuts.remove(cut);
    }

    /** A cut in which a host's requests to Kafka stay in its sockets. Returns what mends it, and so delivers them. */
    public Runnable holdBackRequests(String host) {
        List<Runnable> held = new ArrayList<>();
        heldRequests.put(host, held);
        return () -> {
            heldRequests.remove(host);
            held.forEach(Runnable::run);
        };
    }

    /** Starts a request on its way, now or when its host's cut is mended. */
    public void whenLetThrough(String host, Runnable request) {
        List<Runnable> held = heldRequests.get(host);
        if (held == null) {
            request.run();
        } else {
            held.add(request);
        }
    }

    public boolean connects(String from, String to) {
        for (Cut cut : cuts) {
            if (cut.from.contains(from) && cut.to.contains(to) && !from.equals(to)) {
                return false;
            }
        }
        return true;
    }
}
