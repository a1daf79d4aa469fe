package dev.tidewater.engine.worker;

import static java.util.stream.Collectors.joining;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs why an event has waited for over a second. The status shows only what a range waits for at one instant, so this looks at
 * late ranges in every tick, and gives each cause's share. Lines come once a second at first, and ever more seldom while the trouble lasts.
 */
final class LongWaitLog {
    private static final Logger LOG = LoggerFactory.getLogger(LongWaitLog.class);
    private static final long WATCHED_FROM_NANOS = Duration.ofMillis(250).toNanos();
    private static final long LONG_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_NANOS_BETWEEN_LINES = Duration.ofSeconds(30).toNanos();

    /** The time until the next line is this part of the time for which the trouble has lasted. */
    private static final int TROUBLE_PER_GAP = 5;

    /** The worker's running totals. */
    private record Totals(
            long nanos, long idleNanos, long cpuNanos, long events, long misses, long fetches, long storeReads) {}

    private final TaskContext taskContext;
    private final Collection<RangeTask> ranges;
    private final Map<Epoch, Map<Wait, Integer>> ticksByCause = new HashMap<>();

    /** Null while no range is late. */
    private @Nullable Totals watchedSince;

    private long troubleSinceNanos;
    private long nextLineNanos = Long.MIN_VALUE / 2;

    LongWaitLog(TaskContext taskContext, Collection<RangeTask> ranges) {
        this.taskContext = taskContext;
        this.ranges = ranges;
    }

    void tick(long nowNanos) {
        List<RangeTask> late = ranges.stream()
                .filter(range -> waitedNanos(range, nowNanos) > WATCHED_FROM_NANOS)
                .toList();
        if (late.isEmpty()) {
            watchFrom(null);
            return;
        }
        if (watchedSince == null) {
            watchedSince = totals(nowNanos);
        }
        late.forEach(range -> ticksByCause
                .computeIfAbsent(range.epoch(), _ -> new EnumMap<>(Wait.class))
                .merge(causeOf(range, nowNanos), 1, Integer::sum));
        RangeTask latest = Collections.max(late, Comparator.comparingLong(range -> waitedNanos(range, nowNanos)));
        if (waitedNanos(latest, nowNanos) > LONG_WAIT_NANOS && nowNanos > watchedSince.nanos() && takeTurn(nowNanos)) {
            Totals now = totals(nowNanos);
            LOG.info(
                    "{} {} has kept an event waiting for {}: {}. {} of this worker's {} ranges are late. {}",
                    latest.range(),
                    latest.epoch(),
                    words(waitedNanos(latest, nowNanos)),
                    shares(ticksByCause.getOrDefault(latest.epoch(), Map.of())),
                    late.size(),
                    ranges.size(),
                    workBetween(watchedSince, now));
            watchFrom(now);
        }
    }

    private long waitedNanos(RangeTask range, long nowNanos) {
        long unpublishedNanos =
                range.whileOpen().isPresent() ? taskContext.committer().unpublishedNanos() : 0;
        return range.waitedNanos(nowNanos) + unpublishedNanos;
    }

    private Wait causeOf(RangeTask range, long nowNanos) {
        boolean isMostlyPublishing = waitedNanos(range, nowNanos) > 2 * range.waitedNanos(nowNanos);
        return isMostlyPublishing ? Wait.OUTPUTS : range.waitsFor().orElse(Wait.INPUT);
    }

    private boolean takeTurn(long nowNanos) {
        if (nowNanos < nextLineNanos) {
            return false;
        }
        if (nowNanos - nextLineNanos > MAX_NANOS_BETWEEN_LINES) {
            troubleSinceNanos = nowNanos;
        }
        long gapNanos = (nowNanos - troubleSinceNanos) / TROUBLE_PER_GAP;
        nextLineNanos = nowNanos + Math.clamp(gapNanos, LONG_WAIT_NANOS, MAX_NANOS_BETWEEN_LINES);
        return true;
    }

    private void watchFrom(@Nullable Totals totals) {
        watchedSince = totals;
        ticksByCause.clear();
    }

    private Totals totals(long nowNanos) {
        Loop loop = taskContext.termContext().ports().loop();
        TermCounters counters = taskContext.termContext().counters();
        return new Totals(
                nowNanos,
                loop.idleNanos(),
                loop.cpuNanos(),
                counters.events,
                counters.misses,
                counters.firstTouchFetches,
                taskContext.termContext().localFiles().files().storeReads());
    }

    private String workBetween(Totals before, Totals after) {
        long nanos = Math.max(1, after.nanos() - before.nanos());
        return String.format(
                Locale.ROOT,
                "In the last %s its engine thread ran %d%% of the time and was idle %d%%, with %d events, %d misses,"
                        + " %d fetches from old owners and %d reads of the store, while copying at %s/s",
                words(nanos),
                100 * (after.cpuNanos() - before.cpuNanos()) / nanos,
                100 * (after.idleNanos() - before.idleNanos()) / nanos,
                after.events() - before.events(),
                after.misses() - before.misses(),
                after.fetches() - before.fetches(),
                after.storeReads() - before.storeReads(),
                Amounts.bytes(taskContext.migration().throttle().recentBytesPerSecond()));
    }

    private static String shares(Map<Wait, Integer> ticks) {
        int all = ticks.values().stream().mapToInt(Integer::intValue).sum();
        return ticks.entrySet().stream()
                .sorted(Map.Entry.<Wait, Integer>comparingByValue().reversed())
                .map(cause -> cause.getKey().name().toLowerCase(Locale.ROOT) + " " + 100 * cause.getValue() / all + "%")
                .collect(joining(", "));
    }

    private static String words(long nanos) {
        return Amounts.millis(Duration.ofNanos(nanos).toMillis());
    }
}
