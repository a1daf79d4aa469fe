package dev.tidewater.verify.sim.cluster;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.jobs.LedgerEvent;
import dev.tidewater.verify.sim.world.Dice;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * What a seed draws before it starts. Each uses only some of the faults, orders and kinds of event, because a run that
 * has a little of everything never gets deep into anything.
 *
 * @param skew how unevenly events fall on keys; 1 is even
 * @param slots how many entries a key's map can have
 * @param stormNanos how long load, orders and faults go on
 * @param quarterHours how many moves coincide with an event for every key, on cells that none has touched
 * @param firstSequence where every producer id's sequences start
 * @param outputClockLagMillis if not 0, the output topics stamp records themselves, by a clock that is this far behind
 * @param longAbsence whether the last fault outlasts the brokers' memory of producer ids
 */
public record Scenario(
        int partitions,
        int outputPartitions,
        int workers,
        int spares,
        int controllers,
        Settings settings,
        long logTimeoutNanos,
        Partitioner partitioner,
        OnFailure onFailure,
        int keys,
        int skew,
        int slots,
        int events,
        List<LedgerEvent.Kind> kinds,
        long stormNanos,
        List<Order> orders,
        long orderGapNanos,
        List<Fault> faults,
        long faultGapNanos,
        int quarterHours,
        int firstSequence,
        long outputClockLagMillis,
        boolean longAbsence) {

    private static final double ODDS_OF_NO_FAULT = 0.08;

    public static Scenario draw(Dice dice) {
        return draw(dice, () -> dice.between(1, 5), 0, List.of(), ODDS_OF_NO_FAULT);
    }

    private static Scenario draw(
            Dice dice,
            IntSupplier partitions,
            long transferBytesPerSecond,
            List<Order> sureOrders,
            double oddsOfNoFault) {
        // A forgotten id and a broker's wrong stamps are within the fault model, but not together.
        int oddity = dice.below(10);
        return new Scenario(
                partitions.getAsInt(),
                dice.between(1, 3),
                dice.between(1, 5),
                dice.between(0, 2),
                dice.between(1, 3),
                drawSettings(dice, transferBytesPerSecond),
                dice.uniform(500 * MILLIS, 3 * SECONDS),
                dice.pick(List.of(Partitioner.MURMUR2, Partitioner.CRC32)),
                dice.pick(List.of(OnFailure.values())),
                (int) dice.spread(3, 300),
                dice.between(1, 4),
                (int) dice.spread(8, 400),
                (int) dice.spread(200, 2000),
                some(dice, LedgerEvent.Kind.values(), dice.between(3, 40)),
                dice.uniform(3 * SECONDS, 10 * SECONDS),
                Stream.concat(some(dice, Order.values(), dice.between(1, 8)).stream(), sureOrders.stream())
                        .toList(),
                dice.spread(300 * MILLIS, 3 * SECONDS),
                dice.chance(oddsOfNoFault) ? List.of() : some(dice, Fault.values(), (int) dice.spread(1, 30)),
                dice.spread(100 * MILLIS, 1500 * MILLIS),
                dice.chance(0.25) ? dice.between(1, 3) : 0,
                dice.chance(0.5) ? Integer.MAX_VALUE - (int) dice.spread(1, 300) : 0,
                oddity == 0 ? dice.spread(10, 2_000) : 0,
                oddity >= 8);
    }

    /** Rescales are frequent, and copies so slow that even these small ranges take seconds to land. */
    public static Scenario drawWithSlowCopies(Dice dice) {
        return drawWithSlowCopies(dice, ODDS_OF_NO_FAULT);
    }

    public static Scenario drawWithSlowCopies(Dice dice, double oddsOfNoFault) {
        return draw(
                dice,
                () -> dice.between(4, 8),
                dice.spread(2_000, 20_000),
                List.of(Order.RESCALE, Order.FLAP),
                oddsOfNoFault);
    }

    /** A few keys read a little of their large maps, and snapshots are frequent, so working sets are worth saving and restoring. */
    public static Scenario drawWithWorkingSets(Dice dice) {
        Settings settings = new Settings(
                Duration.ofMillis(dice.spread(20, 80)),
                Settings.DEFAULTS.commitBytes(),
                500_000,
                dice.spread(30_000, 60_000),
                Duration.ofMillis(dice.spread(300, 600)),
                (int) dice.spread(256, 2_048),
                (int) dice.spread(1_024, 16_384),
                0,
                Duration.ofSeconds(5),
                Duration.ofMillis(dice.spread(600, 1_000)),
                Duration.ofSeconds(1),
                Duration.ofSeconds(12));
        return new Scenario(
                1,
                1,
                1,
                dice.between(0, 1),
                1,
                settings,
                2500 * MILLIS,
                Partitioner.MURMUR2,
                OnFailure.DEAD_LETTER,
                dice.between(15, 40),
                1,
                dice.between(150, 400),
                2_000,
                List.of(LedgerEvent.Kind.FILL, LedgerEvent.Kind.PUT, LedgerEvent.Kind.GET, LedgerEvent.Kind.SCAN),
                15 * SECONDS,
                List.of(Order.TRIM_INPUT),
                3 * SECONDS,
                List.of(Fault.KILL),
                10 * SECONDS,
                0,
                0,
                0,
                false);
    }

    /** The shipped settings, a partition for each worker at the peak, and no fault or order of its own. */
    public static Scenario ofFleet(int peak) {
        return ofFleet(peak, Settings.DEFAULTS);
    }

    public static Scenario ofFleet(int peak, Settings settings) {
        int usual = Math.ceilDiv(5 * peak, 8);
        int machines = peak + Math.ceilDiv(peak, 24);
        return new Scenario(
                peak,
                peak,
                usual,
                machines - usual,
                2,
                settings,
                2500 * MILLIS,
                Partitioner.MURMUR2,
                OnFailure.DEAD_LETTER,
                8 * peak,
                1,
                16,
                peak,
                List.of(LedgerEvent.Kind.COUNT),
                SECONDS,
                List.of(),
                SECONDS,
                List.of(),
                SECONDS,
                0,
                0,
                0,
                false);
    }

    public int partitionOf(String key) {
        return partitionOf(key, partitions);
    }

    /** For a key of the job's first stage. */
    public boolean isIn(Range range, String key) {
        return range.contains(partitionOf(key), Keys.hash(Codecs.STRING.encode(key)));
    }

    /** Where a producer would put the key if the input had this many partitions. */
    public int partitionOf(String key, int count) {
        byte[] bytes = Codecs.STRING.encode(key);
        return Keys.partition(partitioner, bytes, 0, bytes.length, count);
    }

    /** Small enough that eviction, snapshots, merges and collection happen all the time. */
    private static Settings drawSettings(Dice dice, long transferBytesPerSecond) {
        return new Settings(
                Duration.ofMillis(dice.spread(5, 80)),
                dice.chance(0.1) ? Settings.DEFAULTS.commitBytes() : (int) dice.spread(300, 100_000),
                dice.spread(2_000, 500_000),
                dice.spread(1_000, 100_000),
                Duration.ofMillis(dice.spread(300, 4_000)),
                (int) dice.spread(64, 2_048),
                (int) dice.spread(256, 16_384),
                transferBytesPerSecond,
                Duration.ofMillis(dice.spread(500, 10_000)),
                Duration.ofMillis(dice.spread(600, 2_000)),
                Duration.ofMillis(dice.spread(200, 2_000)),
                Duration.ofSeconds(12));
    }

    /** With repeats, which weight them. */
    private static <T> List<T> some(Dice dice, T[] all, int count) {
        T[] drawn = Arrays.copyOf(all, count);
        Arrays.setAll(drawn, _ -> all[dice.below(all.length)]);
        return List.of(drawn);
    }
}
