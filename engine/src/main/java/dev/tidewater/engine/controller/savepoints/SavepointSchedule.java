package dev.tidewater.engine.controller.savepoints;

import java.time.Duration;

/**
 * When a job takes savepoints unasked.
 *
 * @param interval from the beginning of one to that of the next
 * @param kept how many complete ones stay
 */
public record SavepointSchedule(Duration interval, int kept) {
    public SavepointSchedule {
        if (!interval.isPositive() || kept < 1) {
            throw new IllegalArgumentException(
                    "a schedule needs an interval above 0, and must keep at least 1 savepoint");
        }
    }
}
