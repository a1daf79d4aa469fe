package dev.tidewater.examples.metering;

/** What a meter sends. */
sealed interface Event {
    long MAX_TS = 1L << 53;
    int MAX_WH = 1_000_000_000;
    int MAX_VOLTS = 1000;

    /** The meter's clock, in ms. */
    long ts();

    /** The energy used since the last reading. */
    record Reading(long ts, int wh, int volts) implements Event {}

    /** The energies of up to a day of quarter hours, from the one that holds {@code ts}. */
    record Profile(long ts, int[] wh) implements Event {}

    /** A billing run over the whole history. */
    record Bill(long ts) implements Event {}
}
