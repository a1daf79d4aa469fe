package dev.tidewater.engine.worker.migration;

import static java.util.stream.Collectors.joining;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Amounts;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says in one line where the time went when a range was taken over with no earlier owner to ask. bench/failover-phases reads it. */
public final class TakeoverLog {
    private static final Logger LOG = LoggerFactory.getLogger(TakeoverLog.class);

    /** In their usual order. Any but the last can be left out. */
    public enum Step {
        JOURNAL_READ,
        JOURNAL_FOLDED,
        SET_DOWNLOADED,
        SET_INSTALLED,
        FIRST_COMMIT,
        CAUGHT_UP
    }

    private final Loop loop;
    private final String name;
    private final long begunNanos;
    private final Map<Step, Long> nanosUntil = new EnumMap<>(Step.class);
    private String restored = "no saved working set";
    private boolean isOpen;

    TakeoverLog(Loop loop, Checkpoint start, boolean isTakeover) {
        this.loop = loop;
        this.name = start.range() + " " + start.epoch();
        this.begunNanos = loop.nanos();
        this.isOpen = isTakeover;
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Only the first time counts. */
    public void reached(Step step) {
        if (!isOpen) {
            return;
        }
        nanosUntil.putIfAbsent(step, loop.nanos() - begunNanos);
        if (step == Step.CAUGHT_UP) {
            isOpen = false;
            LOG.info(
                    "{} was taken over with {}: {}",
                    name,
                    restored,
                    nanosUntil.keySet().stream().map(this::describe).collect(joining(", ")));
        }
    }

    void onDownloaded(List<SstView> layers) {
        restored = "a saved working set, " + Amounts.bytes(SstViews.bytes(layers)) + " in " + layers.size() + " runs";
        if (!isOpen) {
            LOG.info("{} fills its cache from its saved working set, since no old owner sends the keys in time", name);
        }
        reached(Step.SET_DOWNLOADED);
    }

    private String describe(Step step) {
        return step.name().toLowerCase(Locale.ROOT).replace('_', ' ') + " at "
                + TimeUnit.NANOSECONDS.toMillis(nanosUntil.getOrDefault(step, 0L)) + " ms";
    }
}
