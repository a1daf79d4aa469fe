package dev.tidewater.verify.sim.twins;

import dev.tidewater.verify.sim.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * What is sent to both twins, and when. Each topic's records arrive in the order in which they were sent.
 *
 * @param endMillis when the last use is sent. Later records only move the watermarks
 */
public record Script(List<Sent> records, Optional<Growth> growth, long endMillis) {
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
    static final long LONGEST_WAIT_MILLIS = 12_000;

    private static final String FILLER = "#filler";
    private static final int FILLER_KEYS = 40;
    private static final long LENGTH_MILLIS = 40_000;

    /** A lookup has only one right answer if no change follows its event closely. */
    private static final long QUIET_BEFORE_A_TARIFF_MILLIS = 1_000;

    /** A job knows where a growth came only to within a tick, so no record is that near. */
    private static final long QUIET_BEFORE_A_GROWTH_MILLIS = 1_000;

    /** For this long before that, only one key sends, so that the partitions' watermarks differ. For as long after it, all records are old. */
    private static final long AROUND_A_GROWTH_MILLIS = 3_000;

    /** A wrong clock stays within this, so that no record looks older than the job. */
    private static final long WORST_ERROR_MILLIS = 4_000;

    /** Event times are coarse, so that many are equal, and fall on the edges of windows. */
    private static final long GRAIN_MILLIS = 100;

    /** A topic gains partitions, and all its senders use them at once. */
    record Growth(long millis, String topic, boolean isByOne) {
        boolean silences(Sent sent) {
            long beforeMillis = millis - sent.arrivalMillis();
            return sent.topic().equals(topic) && beforeMillis >= 0 && beforeMillis < QUIET_BEFORE_A_GROWTH_MILLIS;
        }

        /** A job may take a second to notice it, so records are dense then. */
        boolean isUnnoticedAt(long otherMillis) {
            return otherMillis > millis - 300 && otherMillis < millis + 1_000;
        }

        /** Whether a record of its topic is sent in a time that begins this long after it. */
        boolean precedes(String recordsTopic, long sentMillis, long afterMillis) {
            long intoMillis = sentMillis - millis - afterMillis;
            return recordsTopic.equals(topic) && intoMillis >= 0 && intoMillis < AROUND_A_GROWTH_MILLIS;
        }
    }

    public static Script draw(Dice dice, long startMillis, Recipe recipe) {
        Traffic traffic = recipe.traffic();
        long endMillis = startMillis + LENGTH_MILLIS;
        Optional<Growth> growth = drawGrowth(dice, startMillis, traffic);
        List<Sent> sound = drawRecords(dice, startMillis, traffic, growth);
        List<Sent> records = new ArrayList<>(
                switch (traffic.senders()) {
                    case SOUND -> sound;
                    case WRONG_CLOCKS -> withWrongClocks(dice, startMillis, sound);
                    case HELD_USES -> withHolds(dice, sound, List.of(USES));
                    case HELD_CHANGES -> withHolds(dice, sound, List.of(PLANS, TARIFFS));
                });
        growth.ifPresent(it -> records.removeIf(it::silences));
        long lastMillis = endMillis + LONGEST_WAIT_MILLIS;
        for (String topic : TOPICS) {
            for (int key = 0; key < FILLER_KEYS; key++) {
                records.add(Sent.sound(++lastMillis, topic, "filler" + key, lastMillis + FILLER));
            }
        }
        return new Script(records, growth, endMillis);
    }

    private static Optional<Growth> drawGrowth(Dice dice, long startMillis, Traffic traffic) {
        long millis = startMillis + dice.uniform(6_000, 16_000);
        return switch (traffic.growth()) {
            case NONE -> Optional.empty();
            case USES_DOUBLE -> Optional.of(new Growth(millis, USES, false));
            case USES_GAIN_ONE -> Optional.of(new Growth(millis, USES, true));
            case RATES_DOUBLE -> Optional.of(new Growth(millis, RATES, false));
        };
    }

    private static List<Sent> drawRecords(Dice dice, long startMillis, Traffic traffic, Optional<Growth> growth) {
        int keys = dice.between(growth.isPresent() ? 10 : 3, 16);
        List<Sent> records = new ArrayList<>();
        LongUnaryOperator next = millis -> millis
                + dice.spread(1, growth.filter(it -> it.isUnnoticedAt(millis)).isPresent() ? 30 : 300);
        for (long millis = startMillis; millis < startMillis + LENGTH_MILLIS; millis = next.applyAsLong(millis)) {
            if (dice.chance(traffic.hasBusyTariffs() ? 0.15 : 0.008)) {
                millis += traffic.hasBusyTariffs() ? 0 : QUIET_BEFORE_A_TARIFF_MILLIS;
                records.add(Sent.sound(millis, TARIFFS, TARIFFS, dice.chance(0.2) ? null : "t" + records.size()));
                continue;
            }
            String topic = dice.chance(0.5) ? USES : dice.pick(TOPICS);
            topic = traffic.hasLateRates() && dice.chance(0.25) ? RATES : topic;
            boolean isAboutToGrow = growth.isPresent()
                    && growth.get().precedes(topic, millis, -AROUND_A_GROWTH_MILLIS - QUIET_BEFORE_A_GROWTH_MILLIS);
            boolean hasJustGrown = growth.isPresent() && growth.get().precedes(topic, millis, 0);
            String key = "k" + (isAboutToGrow ? 0 : dice.below(keys));
            long lateByMillis = hasJustGrown
                    ? millis - growth.get().millis() + dice.uniform(2_000, 8_000)
                    : dice.chance(0.2) ? dice.uniform(0, 8_000) : 0;
            if (TABLES.contains(topic)) {
                String row = dice.chance(0.25) && !hasJustGrown ? null : topic.substring(0, 1) + records.size();
                boolean mayBeLate = row != null && topic.equals(RATES) && traffic.hasLateRates();
                records.add(Sent.sound(millis, topic, key, row).stampedOffBy(mayBeLate ? -lateByMillis : 0));
            } else {
                long age = traffic.hasLateUses() && lateByMillis > 0
                        ? lateByMillis
                        : dice.uniform(0, DISORDER.toMillis() - GRAIN_MILLIS);
                String value = (millis - age) / GRAIN_MILLIS * GRAIN_MILLIS + "#" + records.size();
                records.add(Sent.sound(millis, topic, key, value));
            }
        }
        return records;
    }

    private static List<Sent> withWrongClocks(Dice dice, long startMillis, List<Sent> records) {
        long sinceMillis = startMillis + dice.uniform(WORST_ERROR_MILLIS, LENGTH_MILLIS / 2);
        long behindMillis = dice.chance(0.5) ? dice.spread(30, 800) : dice.uniform(800, WORST_ERROR_MILLIS);
        long aheadMillis = dice.chance(0.7) ? 0 : dice.spread(30, WORST_ERROR_MILLIS);
        return records.stream()
                .map(sent -> switch (sent.sentMillis() < sinceMillis ? "" : sent.topic()) {
                    case USES -> dice.chance(0.5) ? sent.stampedOffBy(-behindMillis) : sent;
                    case TARIFFS -> sent.stampedOffBy(aheadMillis);
                    default -> sent;
                })
                .toList();
    }

    private static List<Sent> withHolds(Dice dice, List<Sent> records, List<String> topics) {
        List<Sent> held = new ArrayList<>();
        long fromMillis = records.getFirst().sentMillis();
        long untilMillis = fromMillis;
        for (Sent sent : records) {
            if (sent.sentMillis() >= untilMillis) {
                fromMillis = sent.sentMillis() + dice.uniform(500, 5_000);
                untilMillis = fromMillis + dice.uniform(200, WORST_ERROR_MILLIS);
            }
            boolean isHeld = sent.sentMillis() >= fromMillis && topics.contains(sent.topic());
            held.add(isHeld ? sent.heldUntil(untilMillis) : sent);
        }
        return held;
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
}
