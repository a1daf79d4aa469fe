package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Timer;
import java.util.Map;
import java.util.Optional;

/** The versions of a row that a late record may still ask for, by the times at which they were replaced. */
final class EarlierRows<T> {
    private final MapSpec<Long, Optional<T>> byEnd;
    private final String tag;
    private final long latenessMillis;

    EarlierRows(Name name, Codec<Optional<T>> codec, long latenessMillis) {
        // With a longer lateness, a record could ask for a version that has been deleted.
        this.byEnd = new MapSpec<>(name.state("earlier-rows-late-" + latenessMillis), Codecs.LONG, codec);
        this.tag = name.tag("earlier");
        this.latenessMillis = latenessMillis;
    }

    MapSpec<Long, Optional<T>> spec() {
        return byEnd;
    }

    /** Is told of a row that is replaced at the call's time. Of one instant's, no record sees any but the first. */
    void onReplaced(Optional<T> row, Context context) {
        long millis = context.timestampMillis();
        if (context.state(byEnd).get(millis) == null) {
            context.state(byEnd).put(millis, row);
            context.timers().set(Timer.inEventTime(millis + latenessMillis).tagged(tag));
        }
    }

    /** The row as of the call's time. */
    Optional<T> find(Optional<T> present, Context context) {
        return context.state(byEnd)
                .scan(context.timestampMillis() + 1, null)
                .first()
                .map(Map.Entry::getValue)
                .orElse(present);
    }

    void onTimer(Timer timer, Context context) {
        if (timer.tag().equals(tag)) {
            context.state(byEnd).remove(timer.atMillis() - latenessMillis);
        }
    }
}
