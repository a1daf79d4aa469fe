package dev.tidewater.bench.check;

import dev.tidewater.bench.oracle.AccountTotals;
import dev.tidewater.bench.oracle.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.jspecify.annotations.Nullable;

/**
 * Checks the results of the accounts, to which the job re-keys every reading. A result says how many readings of each of its ten
 * meters it covers, which fixes all else in it. Every lane's sender tells it of readings, and one thread gives it the results.
 */
public final class SecondStage {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int METERS = AccountTotals.METERS;

    private record Awaited(Sent sent, int partition, Timeline timeline) {}

    private record Hour(long readings, long wh) {
        Hour plus(Hour other) {
            return new Hour(readings + other.readings, wh + other.wh);
        }
    }

    /** It is locked while it is used. */
    private static final class Tally {
        final AccountTotals oracle = new AccountTotals();
        final List<Deque<Awaited>> awaited = Stream.<Deque<Awaited>>generate(() -> new ArrayDeque<>(1))
                .limit(METERS)
                .toList();
        final NavigableMap<Long, Hour> hours = new TreeMap<>();
    }

    private final List<Tally> accounts;
    private final int partitions;
    private final Findings findings;
    private volatile long dueBeforeMillis = Long.MIN_VALUE;

    public SecondStage(int meters, int partitions, Findings findings) {
        this.accounts =
                Stream.generate(Tally::new).limit(Math.ceilDiv(meters, METERS)).toList();
        this.partitions = partitions;
        this.findings = findings;
    }

    void sending(int meter, Sent reading, int partition, Timeline timeline) {
        Event.Reading event = (Event.Reading) reading.event;
        Tally account = accounts.get(meter / METERS);
        synchronized (account) {
            account.awaited.get(meter % METERS).add(new Awaited(reading, partition, timeline));
            account.hours.merge(event.ts() - event.ts() % HOUR_MILLIS, new Hour(1, event.wh()), Hour::plus);
        }
    }

    /** Says that the watermark is about to pass all hours that begin before a time. */
    public void expectHoursBefore(long millis) {
        dueBeforeMillis = millis;
    }

    public boolean hasAllHours() {
        return dueBeforeMillis == Long.MIN_VALUE
                || accounts.stream().allMatch(account -> firstDueHourOf(account) == null);
    }

    public void receivedTotals(int partition, byte @Nullable [] key, byte @Nullable [] value, long nowMicros) {
        try {
            Tally account = accountOf(partition, key);
            Results.Totals result = Results.totals(value);
            synchronized (account) {
                cover(account, result.readings(), nowMicros);
                AccountTotals oracle = account.oracle;
                if (result.totalWh() != oracle.totalWh() || result.digest() != oracle.digest()) {
                    throw new IOException("got %s, expected %d Wh and digest %d"
                            .formatted(result, oracle.totalWh(), oracle.digest()));
                }
            }
        } catch (IOException e) {
            wrong(key, e);
        }
    }

    /** An hour that closes too soon lacks readings, or gets a second result, or is missed at the end. */
    public void receivedHour(int partition, byte @Nullable [] key, byte @Nullable [] value) {
        try {
            Tally account = accountOf(partition, key);
            Results.Hour result = Results.hour(value);
            synchronized (account) {
                Hour expected = account.hours.remove(result.start());
                if (!new Hour(result.readings(), result.totalWh()).equals(expected)) {
                    throw new IOException("got " + result + ", expected " + Objects.toString(expected, "nothing"));
                }
            }
        } catch (IOException e) {
            wrong(key, e);
        }
    }

    /** Reports what is still open, once nothing more will come. */
    public void settle() {
        for (int number = 0; number < accounts.size(); number++) {
            Tally account = accounts.get(number);
            if (account.awaited.stream().anyMatch(readings -> !readings.isEmpty())) {
                findings.addMissing("account " + number + ": no result covers its last readings");
            }
            Long hour = firstDueHourOf(account);
            if (hour != null) {
                findings.addMissing("account " + number + ": the hour from " + hour + " has no result");
            }
        }
    }

    private static void cover(Tally account, List<Long> readings, long nowMicros) throws IOException {
        boolean coversMore = false;
        for (int meter = 0; meter < METERS; meter++) {
            if (readings.get(meter) < account.oracle.readingsOf(meter)) {
                throw new IOException("the readings " + readings + " came after more of meter " + meter);
            }
            while (account.oracle.readingsOf(meter) < readings.get(meter)) {
                Awaited next = account.awaited.get(meter).poll();
                if (next == null) {
                    throw new IOException("the readings " + readings + " are more than were sent");
                }
                coversMore = true;
                account.oracle.apply(meter, (Event.Reading) next.sent().event);
                next.timeline().noteAnswered(next.partition(), next.sent(), nowMicros);
            }
        }
        if (!coversMore) {
            throw new IOException("the result for the readings " + readings + " came twice");
        }
    }

    private @Nullable Long firstDueHourOf(Tally account) {
        synchronized (account) {
            return account.hours.isEmpty() || account.hours.firstKey() >= dueBeforeMillis
                    ? null
                    : account.hours.firstKey();
        }
    }

    /** An account's key is that of its meters, without their last digit. */
    private Tally accountOf(int partition, byte @Nullable [] key) throws IOException {
        if (key != null && BuiltInPartitioner.partitionForKey(key, partitions) == partition) {
            byte[] first = Arrays.copyOf(key, key.length + 1);
            first[key.length] = '0';
            int meter = MeterKeys.meter(first);
            if (meter >= 0 && meter / METERS < accounts.size()) {
                return accounts.get(meter / METERS);
            }
        }
        throw new IOException("no such account belongs in partition " + partition);
    }

    private void wrong(byte @Nullable [] key, IOException why) {
        findings.add("account " + (key == null ? "none" : new String(key, StandardCharsets.UTF_8)) + ": "
                + why.getMessage());
    }
}
