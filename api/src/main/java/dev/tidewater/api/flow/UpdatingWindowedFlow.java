package dev.tidewater.api.flow;

import java.time.Duration;
import java.util.function.BinaryOperator;

/**
 * Records grouped by key and window, where a window may give several results: early ones if you ask for them, one when it closes, and a
 * correction for each late record that its source {@linkplain dev.tidewater.api.EventTime#allowingLateness allows}. A window is kept
 * until no such record can come.
 */
public final class UpdatingWindowedFlow<K, V> {
    private final KeyedFlow<K, V> flow;
    private final Tiling tiling;
    private final long earlyMillis;

    UpdatingWindowedFlow(KeyedFlow<K, V> flow, Tiling tiling, long earlyMillis) {
        this.flow = flow;
        this.tiling = tiling;
        this.earlyMillis = earlyMillis;
    }

    // Shows an open window at once. Off by default, since every record then costs a result, and senders cannot combine
    // them. Turn it on if keys are quiet and readers need each change. See journal/decisions/switches-that-are-off.md.
    /** Gives an early result after each record of an open window. */
    public UpdatingWindowedFlow<K, V> earlyOnEachRecord() {
        return new UpdatingWindowedFlow<>(flow, tiling, UpdatingWindows.AT_ONCE);
    }

    // Shows an open window before it closes. Off by default, since it costs a timer and a result for each interval with
    // a change. Turn it on if readers cannot wait for a long window to end. See
    // journal/decisions/switches-that-are-off.md.
    /** Gives an early result this long, in processing time, after the first record that an open window has not yet reported. */
    public UpdatingWindowedFlow<K, V> earlyEvery(Duration interval) {
        return new UpdatingWindowedFlow<>(
                flow, tiling, Spans.positiveMillis("the time between early results", interval));
    }

    public Flow<K, WindowUpdate<K, V>> reduce(String name, BinaryOperator<V> function) {
        return aggregate(name, Aggregate.reducing(flow.valueCodec(), function));
    }

    public <A> Flow<K, WindowUpdate<K, A>> aggregate(String name, Aggregate<? super V, A> aggregate) {
        CorrectionRule rule = flow.correctionRule(aggregate.merge().isPresent());
        Flow<K, WindowUpdate<K, A>> updates = flow.attach(
                name,
                null,
                (named, next) -> new UpdatingWindows<>(
                        named,
                        tiling,
                        earlyMillis,
                        flow.allowedLatenessMillis(),
                        rule,
                        flow.codecToStoreWith(),
                        aggregate,
                        next));
        rule.placeIn(updates.stage());
        return updates;
    }
}
