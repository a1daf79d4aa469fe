package dev.tidewater.engine.worker.metrics;

import dev.tidewater.engine.protocol.Histogram;
import dev.tidewater.engine.protocol.TermFigures;
import dev.tidewater.engine.protocol.Vitals;
import java.util.Optional;

/** What a term's ranges of one stage have done in the {@link Sampler}'s present period. */
public final class StageMeter {
    final int index;
    final Histogram latency = new Histogram();

    private final String stage;
    private final Histogram earlierLatency = new Histogram();
    private long earlierBusyNanos;
    private long events;
    private long busyNanos;

    StageMeter(int index, String stage) {
        this.index = index;
        this.stage = stage;
    }

    public void onTurn(long eventsDone, long nanos) {
        events += eventsDone;
        busyNanos += nanos;
    }

    boolean isOf(String name) {
        return stage.equals(name);
    }

    /** Of all the periods before this one. */
    TermFigures.OfStage inTerm() {
        return new TermFigures.OfStage(stage, earlierBusyNanos, earlierLatency.counts());
    }

    /** Ends the period. Empty if the stage did nothing in it. */
    Optional<Vitals.OfStage> drain(double seconds) {
        Vitals.OfStage figures = new Vitals.OfStage(
                stage, Math.round(events / seconds), Math.round(busyNanos / 1000.0 / seconds), latency.drain());
        boolean isIdle = events == 0 && busyNanos == 0 && figures.latency().total() == 0;
        earlierLatency.add(figures.latency());
        earlierBusyNanos += busyNanos;
        events = 0;
        busyNanos = 0;
        return isIdle ? Optional.empty() : Optional.of(figures);
    }
}
