package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.ProcessorTime;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.RoundTrip;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Makes a term's {@link Checkup} once in each heartbeat interval. */
final class Checkups {
    private final Ports ports;
    private final Duration interval;
    private final DiskWatch disk;
    private final LongSupplier waitNanos;
    private final Runnable reportSoon;

    private long lastNanos;
    private ProcessorTime lastTime = ProcessorTime.UNKNOWN;
    private Optional<Checkup> unsent = Optional.empty();

    Checkups(Ports ports, Settings settings, DiskWatch disk, LongSupplier waitNanos, Runnable reportSoon) {
        this.ports = ports;
        this.interval = settings.heartbeatInterval();
        this.disk = disk;
        this.waitNanos = waitNanos;
        this.reportSoon = reportSoon;
    }

    void start() {
        lastNanos = ports.loop().nanos();
        lastTime = ports.loop().processorTime();
        checkLater();
    }

    Optional<Checkup> take() {
        Optional<Checkup> taken = unsent;
        unsent = Optional.empty();
        return taken;
    }

    private void checkLater() {
        ports.loop()
                .schedule(
                        interval,
                        () -> ports.log().timeBrokers(Set.of(), result -> {
                            check(
                                    result instanceof Result.Ok<List<RoundTrip>>(List<RoundTrip> trips)
                                            ? trips
                                            : List.of());
                            checkLater();
                        }));
    }

    private long percentUntil(long nowNanos, long partNanos) {
        return Math.clamp(100 * partNanos / Math.max(1, nowNanos - lastNanos), 0, 100);
    }

    private void check(List<RoundTrip> trips) {
        long now = ports.loop().nanos();
        ProcessorTime time = ports.loop().processorTime();
        long deniedNanos = time.deniedNanos() - lastTime.deniedNanos();
        // Its own compiler, collector and background work take the processor too, and would on any machine.
        long stolenNanos = deniedNanos - (time.usedNanos() - lastTime.usedNanos());
        // To a process that cannot run, everything seems slow.
        long deniedMillis = TimeUnit.NANOSECONDS.toMillis(deniedNanos);
        Checkup checkup = new Checkup(
                TimeUnit.NANOSECONDS.toMillis(waitNanos.getAsLong()),
                percentUntil(now, stolenNanos),
                Math.max(0, TimeUnit.NANOSECONDS.toMillis(disk.time()) - deniedMillis),
                trips.stream()
                        .map(trip -> new RoundTrip(trip.broker(), trip.millis() - deniedMillis))
                        .filter(RoundTrip::isSlow)
                        .toList(),
                percentUntil(now, time.withheldNanos() - lastTime.withheldNanos()));
        lastNanos = now;
        lastTime = time;
        unsent = Optional.of(checkup);
        if (checkup.findsAnythingSlow()) {
            reportSoon.run();
        }
    }
}
