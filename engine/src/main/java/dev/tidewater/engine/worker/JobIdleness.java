package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.term.TermContext;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;

/**
 * Whether the whole job is idle, so that marks which nobody waits for can be rare. Each heartbeat says whether its term is idle, and
 * which watermark it waits for. The leader answers with the lowest of those if all terms are idle.
 *
 * <p>It is only a hint. A mark that is held back delays a timer and can do no other harm, and a term that hears no leader holds none back.
 */
final class JobIdleness {
    /** How far an idle job's later stages may fall behind its sources. */
    static final Duration MARK_INTERVAL = Duration.ofMinutes(1);

    private static final int TIMEOUTS_UNTIL_IDLE = 10;

    private final Loop loop;
    private final TermCounters counters;
    private final Collection<RangeTask> ranges;
    private final ControllerLink link;
    private final long idleAfterNanos;
    private long events;
    private long activeNanos;
    private Optional<Long> heard = Optional.empty();

    /** @param isToEnd if so it is never idle, since its end waits for the last marks */
    JobIdleness(TermContext context, Collection<RangeTask> ranges, ControllerLink link, boolean isToEnd) {
        this.loop = context.ports().loop();
        this.counters = context.counters();
        this.ranges = ranges;
        this.link = link;
        this.idleAfterNanos = isToEnd
                ? Long.MAX_VALUE
                : TIMEOUTS_UNTIL_IDLE * context.settings().failureTimeout().toNanos();
        this.activeNanos = loop.nanos();
    }

    /** A range that has just come knows no marks. */
    void onAssignment() {
        activeNanos = loop.nanos();
    }

    void onHeard(Optional<Long> idleUntilWatermark) {
        heard = idleUntilWatermark;
    }

    /** If this term is idle, the lowest watermark that one of its later stages waits for. */
    Optional<Long> ofTerm() {
        if (counters.events != events) {
            events = counters.events;
            activeNanos = loop.nanos();
        }
        if (loop.nanos() - activeNanos < idleAfterNanos) {
            return Optional.empty();
        }
        long lowest = Long.MAX_VALUE;
        for (RangeTask range : ranges) {
            Optional<RangeProcessor> open = range.whileOpen();
            if (open.isEmpty()) {
                return Optional.empty();
            }
            lowest = Math.min(lowest, open.get().marks().awaitedMark());
        }
        return Optional.of(lowest);
    }

    /** The same for the whole job. */
    Optional<Long> ofJob() {
        return link.hearsLeader()
                ? heard.flatMap(others -> ofTerm().map(own -> Math.min(own, others)))
                : Optional.empty();
    }
}
