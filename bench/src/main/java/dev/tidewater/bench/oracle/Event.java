package dev.tidewater.bench.oracle;

/** A well-formed input record. {@code ts} is the meter's clock in milliseconds. */
public sealed interface Event {
    record Reading(long ts, int wh, int volts) implements Event {}

    record Profile(long ts, int[] wh) implements Event {}

    record Bill(long ts) implements Event {}

    /** The profile that carries one day of a meter's {@link History}. These come first, oldest day first. */
    record HistoryDay(int day) implements Event {}
}
