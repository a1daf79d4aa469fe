package dev.tidewater.verify.chaos.check;

import java.util.List;

/** A valid input record. */
sealed interface Event {
    long ts();

    record Reading(long ts, long wh, long volts) implements Event {}

    record Profile(long ts, List<Long> energies) implements Event {}

    record Bill(long ts) implements Event {}
}
