package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Moment;

/**
 * One instant on this worker. The progress clock dates it for other nodes. Only the machine's own clocks show how long ago it was, since
 * the progress clock leaps.
 */
public record Reading(long progressMillis, Moment moment) {}
