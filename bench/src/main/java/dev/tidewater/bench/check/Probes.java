package dev.tidewater.bench.check;

import static dev.tidewater.bench.check.Timeline.MICROS_PER_SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * The schedule of the relay's probes, and when each came back. Probes are numbered from the start of the epoch, so a
 * probe's number says when it was due, whether or not the sender got to it.
 */
public final class Probes {
    private static final int PER_SECOND = 200;

    /** Probes that are due together share requests, and requests are what costs clients and brokers their time. */
    private static final int PER_BURST = 10;

    private static final long UNANSWERED = 0;

    private final long firstSecond;
    private final Map<Long, long[]> receivedMicrosBySecond = new HashMap<>();

    public Probes(long firstSecond) {
        this.firstSecond = firstSecond;
    }

    public static long scheduledMicros(long probe) {
        return probe / PER_BURST * (MICROS_PER_SECOND * PER_BURST / PER_SECOND);
    }

    public long first() {
        return firstSecond * PER_SECOND;
    }

    /** Only a probe's first arrival counts. */
    public synchronized void received(long probe, long nowMicros) {
        if (receivedMicros(probe) == UNANSWERED) {
            long[] second = receivedMicrosBySecond.computeIfAbsent(probe / PER_SECOND, _ -> new long[PER_SECOND]);
            second[(int) (probe % PER_SECOND)] = nowMicros;
        }
    }

    /** A probe that is still on its way counts with its wait so far, or a stall would look like a calm. */
    public synchronized Histogram latencies(long epochSecond, long nowMicros) {
        Histogram latencies = Timeline.newHistogram();
        between(epochSecond, epochSecond + 1)
                .filter(probe -> scheduledMicros(probe) <= nowMicros)
                .forEach(probe -> {
                    long received = receivedMicros(probe);
                    latencies.recordValue((received == UNANSWERED ? nowMicros : received) - scheduledMicros(probe));
                });
        return latencies;
    }

    public synchronized long unansweredBefore(long epochSecond) {
        return between(firstSecond, epochSecond)
                .filter(probe -> receivedMicros(probe) == UNANSWERED)
                .count();
    }

    private LongStream between(long fromSecond, long untilSecond) {
        return LongStream.range(Math.max(fromSecond, firstSecond) * PER_SECOND, untilSecond * PER_SECOND);
    }

    private long receivedMicros(long probe) {
        long[] second = receivedMicrosBySecond.get(probe / PER_SECOND);
        return second == null ? UNANSWERED : second[(int) (probe % PER_SECOND)];
    }
}
