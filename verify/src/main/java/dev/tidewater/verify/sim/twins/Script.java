package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is sent to both twins, and when. Every timestamp is right, and no two are equal.
 *
 * @param endMillis when the last use is sent. Later records only move the watermarks
 */
public record Script(List<Sent> records, long endMillis) {
    static final String USES = "uses";
    static final String PAYMENTS = "payments";
    static final String PLANS = "plans";
    static final String RATES = "rates";
    static final String CUSTOMERS = "customers";
    static final String TARIFFS = "tariffs";
    static final String NOTES = "notes";
    static final List<String> TABLES = List.of(PLANS, RATES, CUSTOMERS, NOTES);
    static final List<String> TOPICS = List.of(USES, PAYMENTS, PLANS, RATES, CUSTOMERS, NOTES);
    static final Duration DISORDER = Duration.ofSeconds(1);
    static final Duration ALLOWED_LATENESS = Duration.ofSeconds(5);

    private static final String FILLER = "#filler";
    private static final int FILLER_KEYS = 40;
    private static final long LENGTH_MILLIS = 40_000;
    /** A lookup that keeps up may see a change of a broadcast table that is sent just after its event. */
    private static final long QUIET_BEFORE_A_TARIFF_MILLIS = 1_000;

    private static final long LONGEST_WAIT_MILLIS = 12_000;

    /** Event times are coarse, so that many are equal, and fall on the edges of windows. */
    private static final long GRAIN_MILLIS = 100;

    /** @param value null for a tombstone */
    record Sent(
            long millis, String topic, String key, @Nullable String value) {}

    public static Script draw(Dice dice, long startMillis, boolean hasLateUses) {
        int keys = dice.between(3, 16);
        long endMillis = startMillis + LENGTH_MILLIS;
        List<Sent> records = new ArrayList<>();
        for (long millis = startMillis; millis < endMillis; millis += dice.spread(1, 300)) {
            if (dice.chance(0.008)) {
                millis += QUIET_BEFORE_A_TARIFF_MILLIS;
                records.add(new Sent(millis, TARIFFS, TARIFFS, dice.chance(0.2) ? null : "t" + records.size()));
                continue;
            }
            String topic = dice.chance(0.5) ? USES : dice.pick(TOPICS);
            long age = dice.uniform(0, hasLateUses && dice.chance(0.2) ? 8_000 : DISORDER.toMillis() - GRAIN_MILLIS);
            String value = (millis - age) / GRAIN_MILLIS * GRAIN_MILLIS + "#" + records.size();
            if (TABLES.contains(topic)) {
                value = dice.chance(0.25) ? null : topic.substring(0, 1) + records.size();
            }
            records.add(new Sent(millis, topic, "k" + dice.below(keys), value));
        }
        long lastMillis = endMillis + LONGEST_WAIT_MILLIS;
        for (String topic : TOPICS) {
            for (int key = 0; key < FILLER_KEYS; key++) {
                records.add(new Sent(++lastMillis, topic, "filler" + key, lastMillis + FILLER));
            }
        }
        return new Script(records, endMillis);
    }

    static long timeOf(String value) {
        return Long.parseLong(value.substring(0, value.indexOf('#')));
    }

    static boolean counts(String value) {
        return !value.endsWith(FILLER);
    }

    Stream<Sent> in(String topic) {
        return records.stream().filter(sent -> sent.topic().equals(topic));
    }

    /** The one tariff holds for every key. */
    Optional<String> rowAt(String table, String key, long millis) {
        return in(table)
                .filter(change -> (table.equals(TARIFFS) || change.key().equals(key)) && change.millis() <= millis)
                .reduce((_, later) -> later)
                .map(Sent::value);
    }
}
