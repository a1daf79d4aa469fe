package dev.tidewater.engine.worker.metrics;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Gap;
import dev.tidewater.engine.protocol.Histogram;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.protocol.TermFigures;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.worker.input.InputBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Measures a term's {@link Vitals}. It looks at about a thousand events a second, whatever the load, and each stands for
 * those that were passed over before it. Any other event costs one decrement.
 */
public final class Sampler {
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long HOT_KEY_PERIOD_NANOS = Duration.ofSeconds(4).toNanos();
    private static final int SAMPLES_PER_PERIOD = 1024;
    private static final int LONGEST_STRIDE = 1 << 14;
    private static final int MAX_REJECTS = 3;
    private static final int LONGEST_REASON = 200;

    /** The samples of one commit: each is a timestamp, a number of events, and the index of a stage's meter. */
    private record Sealed(long[] samples, List<Vitals.Reject> rejects) {}

    private final Loop loop;
    private final TermCounters counters;

    private final List<StageMeter> stages = new ArrayList<>();
    private final HotKeys hotKeys = new HotKeys();

    /** Gaps of a fixed length would keep hitting the same keys of a sender that goes round in order. */
    private final SplittableRandom gaps = new SplittableRandom(0);

    private int stride = 1;
    private int gap = 1;
    private int untilSample = 1;
    private int samplesAtStride;

    private long[] draftSamples = new long[3 * 64];
    private int draftLength;
    private final List<Vitals.Reject> draftRejects = new ArrayList<>();
    private final Deque<Sealed> unpublished = new ArrayDeque<>();

    private final Histogram periodLatency = new Histogram();
    private final List<Vitals.Reject> periodRejects = new ArrayList<>();
    private int rejectsNoted;
    private long periodStartNanos;
    private long eventsAtStart;
    private long movedBytesAtStart;
    private long hotKeysStartNanos;
    private List<Vitals.HotKey> hottest = List.of();

    private final Histogram latency = new Histogram();
    private final Histogram commitLatency = new Histogram();

    Sampler(Loop loop, TermCounters counters) {

        this.loop = loop;
        this.counters = counters;
        this.periodStartNanos = loop.nanos();
        this.hotKeysStartNanos = periodStartNanos;
    }

    public StageMeter meterOf(String stage) {
        return stages.stream().filter(meter -> meter.isOf(stage)).findFirst().orElseGet(() -> {
            stages.add(new StageMeter(stages.size(), stage));
            return stages.getLast();
        });
    }

    /** Counts an event that is done with, and returns whether it is to be given to {@link #sample}. */
    public boolean wantsThisEvent() {
        return --untilSample == 0;
    }

    public void sample(StageMeter stage, Range range, InputBatch batch, int index) {
        hotKeys.count(range, batch, index, gap);
        long timestamp = batch.records().timestamps()[index];
        if (timestamp >= 0) {
            if (draftLength == draftSamples.length) {
                draftSamples = Arrays.copyOf(draftSamples, 2 * draftLength);
            }
            draftSamples[draftLength++] = timestamp;
            draftSamples[draftLength++] = gap;
            draftSamples[draftLength++] = stage.index;
        }
        // A burst must not be sampled at the rate that suited the calm before it.
        if (++samplesAtStride > 2 * SAMPLES_PER_PERIOD) {
            setStride(8L * stride);
        }
        gap = 1 + gaps.nextInt(2 * stride - 1);
        untilSample = gap;
    }

    public void onRejected(Range range, Records records, int index, String reason) {
        if (rejectsNoted < MAX_REJECTS) {
            rejectsNoted++;
            int start = records.keyStarts()[index];
            int length = Math.min(records.keyLengths()[index], Vitals.MAX_KEY_BYTES);
            draftRejects.add(new Vitals.Reject(
                    loop.wallMillis(),
                    range,
                    PreloadOffsets.kafkaOffset(records.offsets()[index]),
                    length > 0 ? Arrays.copyOfRange(records.data(), start, start + length) : new byte[0],
                    reason.substring(0, Math.min(reason.length(), LONGEST_REASON))));
        }
    }

    public void onSealed() {
        unpublished.add(new Sealed(Arrays.copyOf(draftSamples, draftLength), List.copyOf(draftRejects)));
        draftLength = 0;
        draftRejects.clear();
    }

    public void onCounted(long latencyNanos) {
        commitLatency.add(Math.ceilDiv(latencyNanos, 1_000_000), 1);
    }

    /** The oldest commit that was sealed and not published now is. */
    public void onPublished() {
        Sealed commit = unpublished.removeFirst();
        long now = loop.wallMillis();
        for (int i = 0; i < commit.samples().length; i += 3) {
            periodLatency.add(now - commit.samples()[i], commit.samples()[i + 1]);
            stages.get((int) commit.samples()[i + 2]).latency.add(now - commit.samples()[i], commit.samples()[i + 1]);
        }
        commit.rejects().stream().limit(MAX_REJECTS - periodRejects.size()).forEach(periodRejects::add);
    }

    /** Ends the period and returns its figures, if it has lasted long enough. */
    public Optional<Vitals> takeVitals(long behindMillis, List<Gap> gaps) {
        long now = loop.nanos();
        if (now - periodStartNanos < PERIOD_NANOS) {
            return Optional.empty();
        }
        if (now - hotKeysStartNanos >= HOT_KEY_PERIOD_NANOS) {
            hottest = hotKeys.drain((now - hotKeysStartNanos) / 1e9);
            hotKeysStartNanos = now;
        }
        double seconds = (now - periodStartNanos) / 1e9;
        List<Vitals.OfStage> ofStages =
                stages.stream().flatMap(meter -> meter.drain(seconds).stream()).toList();
        Vitals vitals = new Vitals(
                Math.round((counters.events - eventsAtStart) / seconds),
                Math.round((counters.movedBytes - movedBytesAtStart) / seconds),
                behindMillis,
                periodLatency.drain(),
                hottest,
                List.copyOf(periodRejects),
                ofStages,
                gaps);
        latency.add(vitals.latency());
        setStride(vitals.eventsPerSecond() / SAMPLES_PER_PERIOD);
        // Nor may the calm after a burst wait out the burst's last gap.
        int excess = Math.max(0, untilSample - 2 * stride);
        untilSample -= excess;
        gap -= excess;
        periodRejects.clear();
        rejectsNoted = 0;
        periodStartNanos = now;
        eventsAtStart = counters.events;
        movedBytesAtStart = counters.movedBytes;
        return Optional.of(vitals);
    }

    /** Up to the end of the last period. */
    public Histogram.Counts latency() {
        return latency.counts();
    }

    /** Up to the end of the last period. */
    public List<TermFigures.OfStage> stages() {
        return stages.stream().map(StageMeter::inTerm).toList();
    }

    public Histogram.Counts commitLatency() {
        return commitLatency.counts();
    }

    private void setStride(long events) {
        stride = Math.clamp(events, 1, LONGEST_STRIDE);
        samplesAtStride = 0;
    }
}
