package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * What a range asks of its worker, over the last several seconds. On a full worker the calls that are made show only how turns were
 * shared out, so it also says how many were asked for.
 *
 * @param callsPerMinute those made in each of the {@link LoadBuckets}, without the hot keys'
 * @param nanosPerCall of the engine's thread, without the hot keys'
 * @param arrivalsPerMinute the calls that it would take to keep up with the input
 * @param backlog the calls that it would take to catch up with it
 */
public record Demand(
        @Field(1) Epoch epoch,
        @Field(2) List<Long> callsPerMinute,
        @Field(3) long nanosPerCall,
        @Field(4) List<HotKey> hotKeys,
        @Field(5) long arrivalsPerMinute,
        @Field(6) long backlog) {

    /** A key that takes a large part of its range's time. */
    public record HotKey(
            @Field(1) int hash,
            @Field(2) long callsPerMinute,
            @Field(3) long nanosPerCall) {}

    /** With the hot keys'. */
    public long allCallsPerMinute() {
        return otherCallsPerMinute()
                + hotKeys.stream().mapToLong(HotKey::callsPerMinute).sum();
    }

    /** Of the engine's thread, from 0 to 1. */
    public double shareOfTime() {
        double hotNanos = hotKeys.stream()
                .mapToDouble(key -> (double) key.callsPerMinute() * key.nanosPerCall())
                .sum();
        return ((double) otherCallsPerMinute() * nanosPerCall + hotNanos) / 60e9;
    }

    private long otherCallsPerMinute() {
        return callsPerMinute.stream().mapToLong(Long::longValue).sum();
    }
}
