package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Gap;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.WatermarkRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the gaps that a term's ranges go through, and keeps each topic's latest for the status. */
public final class GapLog {
    private static final Logger LOG = LoggerFactory.getLogger(GapLog.class);
    private static final long SHOWN_NANOS = Duration.ofMinutes(15).toNanos();

    /** @param last the one that a range met last, which need not be the latest */
    private record Met(Gap latest, Gap last, long nanos) {}

    private final Loop loop;
    private final ProgressClock clock;
    private final Map<String, Met> byTopic = new TreeMap<>();

    GapLog(Loop loop, ProgressClock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    /** Does nothing unless the window is a gap. */
    public void note(String topic, RecordWindow window) {
        if (!window.isGap()) {
            return;
        }
        long aheadMillis = clock.nowMillis() - loop.wallMillis();
        Gap gap = new Gap(
                topic,
                Optional.of(window.afterMillis())
                        .filter(millis -> millis != WatermarkRule.NONE)
                        .map(millis -> millis - aheadMillis),
                window.byMillis() - aheadMillis);
        Met known = byTopic.get(topic);
        if (known == null || !(known.latest().overlaps(gap) || known.last().overlaps(gap))) {
            LOG.warn("A range goes through a gap: {}", gap.describe());
        }
        byTopic.put(topic, new Met(known == null ? gap : known.latest().orLater(gap), gap, loop.nanos()));
    }

    public List<Gap> recent() {
        return byTopic.values().stream()
                .filter(met -> loop.nanos() - met.nanos() < SHOWN_NANOS)
                .map(Met::latest)
                .toList();
    }
}
