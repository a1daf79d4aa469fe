package dev.tidewater.engine.worker.metrics;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.worker.term.TermContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs, each second and at debug level, the longest that anything waited at each stage of an event's way. */
public final class LatencyLog {
    private static final Logger LOG = LoggerFactory.getLogger(LatencyLog.class);
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

    public enum Stage {
        /** From a record's timestamp until its turn, by two clocks. */
        INPUT,

        /** From being read until its turn. */
        QUEUE,

        /** A timer, for the loop. */
        LOOP,

        /** A range, for a page. */
        MISS,
        COMMIT,
        PUBLISH
    }

    private final TermContext termContext;
    private final LongSupplier transferBytesPerSecond;
    private final Loop loop;
    private final Sampler sampler;
    private final long[] longestNanos = new long[Stage.values().length];
    private long startNanos;
    private long eventsAtStart;
    private long missesAtStart;
    private long stoppingMissesAtStart;

    public LatencyLog(TermContext termContext, LongSupplier transferBytesPerSecond) {
        this.termContext = termContext;
        this.transferBytesPerSecond = transferBytesPerSecond;
        this.loop = termContext.ports().loop();
        this.sampler = new Sampler(loop, termContext.counters());
        this.startNanos = loop.nanos();
    }

    public Sampler sampler() {
        return sampler;
    }

    public void waited(Stage stage, long nanos) {
        termContext.counters().stoppingMisses += stage == Stage.MISS ? 1 : 0;
        longestNanos[stage.ordinal()] = Math.max(longestNanos[stage.ordinal()], nanos);
    }

    public void tick() {
        if (loop.nanos() - startNanos < PERIOD_NANOS) {
            return;
        }
        TermCounters counters = termContext.counters();
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "{} events, {} misses of which {} held a range up, {} MiB cached, transfer at {} MiB/s; longest waits in ms: {}",
                    counters.events - eventsAtStart,
                    counters.misses - missesAtStart,
                    counters.stoppingMisses - stoppingMissesAtStart,
                    termContext.memory().usedBytes() >> 20,
                    transferBytesPerSecond.getAsLong() >> 20,
                    Arrays.stream(Stage.values()).map(this::describe).collect(Collectors.joining(", ")));
        }
        Arrays.fill(longestNanos, 0);
        stoppingMissesAtStart = counters.stoppingMisses;
        startNanos = loop.nanos();
        eventsAtStart = counters.events;
        missesAtStart = counters.misses;
    }

    private String describe(Stage stage) {
        return stage.name().toLowerCase(Locale.ROOT) + " "
                + Duration.ofNanos(longestNanos[stage.ordinal()]).toMillis();
    }
}
