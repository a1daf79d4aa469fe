package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * How a worker's machine has done in the last heartbeat interval. The first figure shows whether anything suffers. The others are from
 * probes whose cost does not grow with the load, so a hot key or a backlog leaves them low, and a spare has them too.
 *
 * @param waitMillis about how long its oldest event has waited to be read, committed and published
 * @param stolenPercent the share of the time in which it was denied the processor, beyond what its own threads used
 * @param diskMillis how long the disk took over one tiny write and one tiny read, or has taken so far
 * @param withheldPercent the share of the time that a hypervisor or other processes took from it. It fails no checkup, since it grows with the load
 */
public record Checkup(
        @Field(1) long waitMillis,
        @Field(2) long stolenPercent,
        @Field(3) long diskMillis,
        @Field(4) List<RoundTrip> slowBrokers,
        @Field(value = 620, optional = true) long withheldPercent) {
    public static final long SLOW_STOLEN_PERCENT = 60;
    public static final long SLOW_DISK_MILLIS = 75;

    public boolean findsAnythingSlow() {
        return stolenPercent >= SLOW_STOLEN_PERCENT || diskMillis >= SLOW_DISK_MILLIS || !slowBrokers.isEmpty();
    }
}
