package dev.tidewater.verify.chaos.clients;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the meters send. A few are hot and most are cold, and which are hot shifts. One in ten has a full history; the
 * others' clocks leap, so that they forget as fast as they learn. So the state keeps its size however long the run is.
 */
public record Traffic(int meters, int partitions) {
    private static final long SLOT_MILLIS = 900_000;
    private static final long DAY_MILLIS = 96 * SLOT_MILLIS;
    private static final long ORIGIN_MILLIS = 1_798_761_600_000L;
    private static final int HISTORY_DAYS = 35;
    private static final int DEEP_ONE_IN = 10;

    /** Every meter crosses into a new quarter hour every three seconds. */
    private static final int CLOCK_SPEED = 300;

    /** Eight leaps make the week after which a spike can happen. */
    private static final int LEAP_SLOTS = 84;

    private static final long SHIFT_MILLIS = 20_000;

    private static final List<String> BAD_VALUES = List.of(
            "",
            "not json",
            "{\"ts\":1,\"wh\":12",
            "{\"ts\":1,\"wh\":12}",
            "{\"ts\":1,\"wh\":12.0,\"volts\":230}",
            "{\"ts\":1,\"wh\":1000000001,\"volts\":230}",
            "{\"ts\":1,\"wh\":1,\"wh\":1,\"volts\":230}",
            "{\"ts\":1,\"wh\":1,\"volts\":230,\"bill\":true}",
            "{\"ts\":-1,\"bill\":true}",
            "{\"ts\":1,\"bill\":false}",
            "{\"ts\":1,\"bill\":true} more",
            "{\"ts\":1,\"profile\":[]}");

    /** A record to send, with one character for each byte. Without a partition it goes where its key belongs. */
    record Message(@Nullable String key, @Nullable String value, OptionalInt partition) {
        Message(@Nullable String key, @Nullable String value) {
            this(key, value, OptionalInt.empty());
        }
    }

    /** What the state can come to at most, at 16 bytes for a slot. */
    public long stateBytes() {
        return (Math.ceilDiv(meters, DEEP_ONE_IN) * 96L * HISTORY_DAYS + meters * 96L) * 16;
    }

    String key(int meter) {
        // Some are beyond ASCII, and need escaping in a URL.
        return (meter % 7 == 3 ? "z\u00c3\u00a4hler " : "meter-") + meter;
    }

    int drawMeter(RandomGenerator random, long elapsedMillis) {
        int rank = (int) (meters * Math.pow(random.nextDouble(), 4));
        return (int) ((rank + elapsedMillis / SHIFT_MILLIS * 37) % meters);
    }

    Stream<Message> history(RandomGenerator random) {
        return IntStream.rangeClosed(1, HISTORY_DAYS)
                .boxed()
                .flatMap(day -> IntStream.range(0, meters)
                        .filter(Traffic::isDeep)
                        .mapToObj(meter -> profile(meter, ORIGIN_MILLIS - day * DAY_MILLIS, 96, random)));
    }

    Message bill(int meter, long elapsedMillis) {
        return new Message(key(meter), "{\"ts\":" + clock(meter, elapsedMillis) + ",\"bill\":true}");
    }

    Message draw(RandomGenerator random, long elapsedMillis) {
        int meter = drawMeter(random, elapsedMillis);
        long now = clock(meter, elapsedMillis);
        int kind = random.nextInt(1000);
        if (kind < 10) {
            return bad(meter, now, random);
        } else if (kind < 15) {
            return bill(random.nextInt(meters), elapsedMillis);
        } else if (kind < 35 && isDeep(meter)) {
            return profile(meter, longBefore(now, random), random.nextInt(1, 97), random);
        } else if (kind < 60) {
            return reading(meter, isDeep(meter) ? longBefore(now, random) : now - SLOT_MILLIS, random);
        }
        return reading(meter, now, random);
    }

    private static boolean isDeep(int meter) {
        return meter % DEEP_ONE_IN == 0;
    }

    private static long clock(int meter, long elapsedMillis) {
        long millis = elapsedMillis * CLOCK_SPEED;
        long leaps = isDeep(meter) ? 0 : millis / SLOT_MILLIS * (LEAP_SLOTS - 1);
        return ORIGIN_MILLIS + millis + leaps * SLOT_MILLIS;
    }

    /** Sometimes before all that is kept. */
    private static long longBefore(long now, RandomGenerator random) {
        return now - random.nextLong((HISTORY_DAYS + 2) * DAY_MILLIS);
    }

    private Message reading(int meter, long ts, RandomGenerator random) {
        int wh = random.nextInt(100) == 0 ? random.nextInt(3000) : random.nextInt(10);
        int volts = random.nextInt(100) == 0 ? random.nextInt(1001) : 230;
        return new Message(key(meter), "{\"ts\":" + ts + ",\"wh\":" + wh + ",\"volts\":" + volts + "}");
    }

    private Message profile(int meter, long ts, int slots, RandomGenerator random) {
        String energies =
                random.ints(slots, 100, 501).mapToObj(Integer::toString).collect(joining(","));
        return new Message(key(meter), "{\"ts\":" + ts + ",\"profile\":[" + energies + "]}");
    }

    private Message bad(int meter, long now, RandomGenerator random) {
        Message good = reading(meter, now, random);
        OptionalInt anywhere = OptionalInt.of(random.nextInt(partitions));
        return switch (random.nextInt(8)) {
            case 0 -> new Message(null, good.value(), anywhere);
            case 1 -> new Message("", good.value());
            case 2 -> new Message("\u00ff" + meter, good.value());
            case 3 -> new Message(good.key(), null);
            case 4 -> new Message(good.key(), good.value(), anywhere);
            default -> new Message(good.key(), BAD_VALUES.get(random.nextInt(BAD_VALUES.size())));
        };
    }
}
