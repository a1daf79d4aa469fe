package dev.tidewater.bench.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/** The events of one sender thread, by the second in which they were scheduled. */
public final class Timeline {
    public static final long MICROS_PER_SECOND = 1_000_000;

    private final Map<Long, Second> seconds = new ConcurrentHashMap<>();
    private final int partitions;
    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong answered = new AtomicLong();

    /** How many had been answered when each second's first answer came. */
    private final NavigableMap<Long, Long> answeredAtStart = new ConcurrentSkipListMap<>();

    private long lastAnswerSecond = Long.MIN_VALUE;

    /** A histogram of latencies in microseconds, exact to 8 µs or 0.1%. */
    public static Histogram newHistogram() {
        Histogram histogram = new Histogram(8, 100_000, 3);
        histogram.setAutoResize(true);
        return histogram;
    }

    Timeline(int partitions) {
        this.partitions = partitions;
    }

    public long sent() {
        return sent.get();
    }

    public long answered() {
        return answered.get();
    }

    /** Whether every event sent so far that was scheduled up to this second has all its results. */
    public boolean answeredThrough(long epochSecond) {
        return seconds.entrySet().stream()
                .allMatch(entry ->
                        entry.getKey() > epochSecond || entry.getValue().complete());
    }

    /** The answers that came in this second, whenever their events were scheduled. */
    public long answeredIn(long epochSecond) {
        Long before = answeredAtStart.get(epochSecond);
        Map.Entry<Long, Long> next = answeredAtStart.higherEntry(epochSecond);
        return before == null ? 0 : (next == null ? answered() : next.getValue()) - before;
    }

    public boolean hasSentIn(long epochSecond) {
        return seconds.containsKey(epochSecond);
    }

    /** Adds the latencies of one second's events to a histogram, and each partition's longest to a map. */
    public void addTo(Histogram latencies, Map<Integer, Integer> longestMillis, long epochSecond) {
        Second second = seconds.get(epochSecond);
        if (second != null) {
            second.addTo(latencies, longestMillis);
        }
    }

    /** The furthest that the sender fell behind its schedule in this second. */
    public long senderLagMicros(long epochSecond) {
        Second second = seconds.get(epochSecond);
        return second == null ? 0 : second.senderLagMicros.get();
    }

    void noteSent(long scheduledMicros, long nowMicros) {
        Second second = secondOf(scheduledMicros);
        second.sent.incrementAndGet();
        if (nowMicros - scheduledMicros > second.senderLagMicros.get()) {
            second.senderLagMicros.set(nowMicros - scheduledMicros);
        }
        sent.incrementAndGet();
    }

    /** For one stage's answer. The event counts as answered with its last. */
    void noteAnswered(int partition, Sent sent, long nowMicros) {
        if (sent.answerOneStage()) {
            noteAnswered(partition, sent.scheduledMicros, nowMicros);
        }
    }

    synchronized void noteAnswered(int partition, long scheduledMicros, long nowMicros) {
        secondOf(scheduledMicros).add(partition, nowMicros - scheduledMicros);
        if (nowMicros / MICROS_PER_SECOND > lastAnswerSecond) {
            lastAnswerSecond = nowMicros / MICROS_PER_SECOND;
            answeredAtStart.put(lastAnswerSecond, answered());
        }
        answered.incrementAndGet();
    }

    private Second secondOf(long micros) {
        // Unlike computeIfAbsent, get never locks.
        Second second = seconds.get(micros / MICROS_PER_SECOND);
        return second != null
                ? second
                : seconds.computeIfAbsent(micros / MICROS_PER_SECOND, _ -> new Second(partitions));
    }

    private static final class Second {
        final AtomicLong sent = new AtomicLong();
        final AtomicLong senderLagMicros = new AtomicLong();
        private final Histogram latencies = newHistogram();

        private final int[] longestMillis;

        Second(int partitions) {
            longestMillis = new int[partitions];
        }

        synchronized void add(int partition, long latencyMicros) {
            latencies.recordValue(latencyMicros);
            longestMillis[partition] = Math.max(longestMillis[partition], (int) Math.ceilDiv(latencyMicros, 1000));
        }

        synchronized void addTo(Histogram sum, Map<Integer, Integer> longest) {
            sum.add(latencies);
            for (int partition = 0; partition < longestMillis.length; partition++) {
                if (longestMillis[partition] > 0) {
                    longest.merge(partition, longestMillis[partition], Math::max);
                }
            }
        }

        synchronized boolean complete() {
            return latencies.getTotalCount() == sent.get();
        }
    }
}
