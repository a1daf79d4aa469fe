package dev.tidewater.bench.report;

import java.util.List;
import java.util.Map;

/**
 * A part of a run: the whole seconds from {@code fromSecond} up to but not including {@code untilSecond}.
 *
 * @param secondsToCarry from the command or failure until every worker processed its share
 * @param secondsToFinish until the last byte had moved and released workers were gone
 * @param counters what the engine's counters gained
 * @param touched the input partitions that each fault was to strike
 */
public record Stretch(
        String name,
        Kind kind,
        long fromSecond,
        long untilSecond,
        double secondsToCarry,
        double secondsToFinish,
        Map<String, Long> counters,
        Map<String, List<Integer>> touched,
        Cost cost) {

    public enum Kind {
        /** Live traffic before the JVMs are warm. It counts toward no figure but its own longest latency. */
        WARM_UP,
        STEADY,
        RESCALE,
        FAILOVER,
        /** A rescale with faults in it. It is judged by its waits, and counts toward no added p99. */
        FAULTS,
        /** Judged like a rescale, though nothing happened. It shows how much of an added p99 is noise. */
        CONTROL,
        /** The engine works through a standing backlog, so latency means nothing. */
        BACKLOG,
        /** One attempt to hold a rate. */
        HOLD
    }

    public long seconds() {
        return untilSecond - fromSecond;
    }

    /** With those that another shard saw answered in it. */
    Stretch withMoreEvents(long events) {
        Cost more = cost.withEvents(cost.events() + events);
        return new Stretch(
                name, kind, fromSecond, untilSecond, secondsToCarry, secondsToFinish, counters, touched, more);
    }
}
