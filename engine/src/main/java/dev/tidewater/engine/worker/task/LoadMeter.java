package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.RangeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** The calls that each part of a range gets, what they cost, and how many more are asked for, averaged over the last several seconds. */
final class LoadMeter {
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final double KEPT_EACH_PERIOD = 0.85;

    /** Calls are timed one by one only if they take this long on average, so that reading the clock adds under 1%. */
    private static final long WORTH_TIMING_NANOS = 4000;

    /** Of the engine's thread. What takes less, or a smaller share of its range's time, is not worth a plan's notice. */
    private static final double NOTABLE_SHARE = 0.02;

    /** A key with so many calls is notable however cheap they are, since their input and commits cost time too. */
    private static final double NOTABLE_CALLS_PER_SECOND = 200;

    private final Slice slice;
    private final LongSupplier clock;
    private final BucketMeter[] buckets = new BucketMeter[LoadBuckets.COUNT];
    private long periodStartNanos;
    private long turnStartNanos;
    private long callStartNanos;
    private long periodBusyNanos;
    private boolean turnHadCalls;
    private boolean timesCalls;
    private long usualNanos = 1;
    private long lastPosition;
    private long lag = RangeStatus.UNKNOWN;

    // Sums in which older periods count for less.
    private double seconds;
    private double calls;
    private double busyNanos;
    private double offsetsRead;
    private double callsOfOffsets;
    private double lagGrowth;

    LoadMeter(Slice slice, LongSupplier clock) {
        this.slice = slice;
        this.clock = clock;
        this.periodStartNanos = clock.getAsLong();
        Arrays.setAll(buckets, _ -> new BucketMeter());
    }

    void beginTurn() {
        turnStartNanos = clock.getAsLong();
        callStartNanos = turnStartNanos;
    }

    /** Counts a call that has just ended, in a turn. */
    void count(int hash) {
        long nanos = usualNanos;
        if (timesCalls) {
            nanos = Math.max(1, clock.getAsLong() - callStartNanos);
            callStartNanos += nanos;
        }
        buckets[LoadBuckets.of(slice, hash)].count(hash, nanos);
        turnHadCalls = true;
    }

    /** Returns how long it took, or 0 if it had no calls. */
    long endTurn() {
        long nanos = turnHadCalls ? clock.getAsLong() - turnStartNanos : 0;
        periodBusyNanos += nanos;
        turnHadCalls = false;
        return nanos;
    }

    /** @param latestLag how far the partition goes on beyond the position, or {@link RangeStatus#UNKNOWN} */
    void tick(long nowNanos, long position, long latestLag) {
        if (nowNanos - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        seconds = seconds * KEPT_EACH_PERIOD + (nowNanos - periodStartNanos) / 1e9;
        busyNanos = busyNanos * KEPT_EACH_PERIOD + periodBusyNanos;
        double earlierCalls = calls * KEPT_EACH_PERIOD;
        calls = 0;
        for (BucketMeter bucket : buckets) {
            bucket.endPeriod(KEPT_EACH_PERIOD);
            calls += bucket.all.calls;
        }
        boolean isKnown = lag != RangeStatus.UNKNOWN && latestLag != RangeStatus.UNKNOWN;
        long read = isKnown ? Math.max(0, position - lastPosition) : 0;
        callsOfOffsets = callsOfOffsets * KEPT_EACH_PERIOD + (read > 0 ? calls - earlierCalls : 0);
        offsetsRead = offsetsRead * KEPT_EACH_PERIOD + read;
        lagGrowth = lagGrowth * KEPT_EACH_PERIOD + (isKnown ? latestLag - lag : 0);
        usualNanos = calls < 1 ? usualNanos : Math.max(1, Math.round(busyNanos / calls));
        timesCalls = usualNanos >= WORTH_TIMING_NANOS && isNotable(busyNanos);
        periodStartNanos = nowNanos;
        periodBusyNanos = 0;
        lastPosition = position;
        lag = latestLag;
    }

    /** Calls a second in each bucket. Empty until a whole period has been measured. */
    List<Long> rates() {
        return seconds == 0
                ? List.of()
                : Arrays.stream(buckets)
                        .map(bucket -> Math.round(bucket.all.calls / seconds))
                        .toList();
    }

    /** Empty until a whole period has been measured, and while input waits but there are no calls to judge it by. */
    Optional<Demand> demand(Epoch epoch) {
        if (seconds == 0 || (lag > 0 && calls < 1)) {
            return Optional.empty();
        }
        double countedNanos =
                Arrays.stream(buckets).mapToDouble(bucket -> bucket.all.nanos).sum();
        List<Long> others = new ArrayList<>();
        List<Demand.HotKey> hotKeys = new ArrayList<>();
        double otherCalls = calls;
        double otherNanos = busyNanos;
        for (BucketMeter bucket : buckets) {
            double keyCalls = bucket.hasMajority() ? bucket.keyCalls() : 0;
            double keyNanos = bucket.hasMajority() ? busyNanos * bucket.keyNanos() / countedNanos : 0;
            boolean isHot = keyNanos > NOTABLE_SHARE * busyNanos
                    && (isNotable(keyNanos) || keyCalls >= NOTABLE_CALLS_PER_SECOND * seconds);
            if (isHot) {
                hotKeys.add(new Demand.HotKey(bucket.keyHash(), perMinute(keyCalls), Math.round(keyNanos / keyCalls)));
                otherCalls -= keyCalls;
                otherNanos -= keyNanos;
            }
            others.add(perMinute(bucket.all.calls - (isHot ? keyCalls : 0)));
        }
        double callsPerOffset = offsetsRead < 1 ? 0 : callsOfOffsets / offsetsRead;
        return Optional.of(new Demand(
                epoch,
                others,
                otherCalls < 1 ? 0 : Math.round(otherNanos / otherCalls),
                hotKeys,
                perMinute(Math.max(0, calls + lagGrowth * callsPerOffset)),
                Math.round(Math.max(0, lag) * callsPerOffset)));
    }

    private boolean isNotable(double nanos) {
        return nanos >= NOTABLE_SHARE * seconds * 1e9;
    }

    private long perMinute(double count) {
        return Math.round(60 * count / seconds);
    }
}
