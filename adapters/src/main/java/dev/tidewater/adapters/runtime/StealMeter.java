package dev.tidewater.adapters.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Tells how much a hypervisor takes from this machine. Only Linux says, and elsewhere it is nothing. */
final class StealMeter {
    // Columns of the first line, after its name.
    private static final int USER = 0;
    private static final int NICE = 1;
    private static final int SYSTEM = 2;
    private static final int STEAL = 7;

    private static final long NANOS_PER_TICK = 10_000_000;

    private final Path figures;
    private final boolean hasFigures;
    private long lastNanos;
    private long usedTicks;
    private long stolenTicks;

    StealMeter(Path figures, long nowNanos) {
        this.figures = figures;
        this.hasFigures = Files.isReadable(figures);
        this.lastNanos = nowNanos;
    }

    /** What a thread that always wanted to run would have lost since this was last asked. */
    long takeNanos(long nowNanos) {
        long[] ticks = hasFigures ? read() : new long[0];
        if (ticks.length <= STEAL) {
            return 0;
        }
        long used = usedTicksIn(ticks) - usedTicks;
        long stolen = ticks[STEAL] - stolenTicks;
        long elapsedNanos = nowNanos - lastNanos;
        usedTicks += used;
        stolenTicks += stolen;
        lastNanos = nowNanos;
        return Math.round(elapsedNanos * Math.clamp((double) stolen / Math.max(1, stolen + used), 0, 1));
    }

    /** By all of the machine's processes. */
    OptionalLong usedNanos() {
        long[] ticks = hasFigures ? read() : new long[0];
        return ticks.length <= STEAL ? OptionalLong.empty() : OptionalLong.of(usedTicksIn(ticks) * NANOS_PER_TICK);
    }

    private static long usedTicksIn(long[] ticks) {
        return ticks[USER] + ticks[NICE] + ticks[SYSTEM];
    }

    private long[] read() {
        try (Stream<String> lines = Files.lines(figures)) {
            return lines.limit(1)
                    .flatMap(line -> Stream.of(line.split(" +")).skip(1))
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException | UncheckedIOException | NumberFormatException _) {
            // The next reading makes up for it.
            return new long[0];
        }
    }
}
