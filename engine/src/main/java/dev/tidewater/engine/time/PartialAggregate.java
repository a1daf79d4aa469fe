package dev.tidewater.engine.time;

import dev.tidewater.api.Context;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.Combiner;
import java.util.function.Predicate;

/**
 * What stands for several records of one key in an internal topic.
 *
 * @param state the name of the state that it is to be merged into
 */
public record PartialAggregate(String state, byte[] bytes) {
    /** One of abandoned state goes the way of that state. One of unknown state is from newer code, which the range must wait for. */
    public <K> void mergeInto(Stage<K, ?> stage, K key, Context context, Predicate<String> isAbandoned)
            throws Exception {
        Combiner<?, ?> combiner = stage.combiner();
        if (combiner != null && combiner.stateName().equals(state)) {
            stage.merge(key, bytes, context);
        } else if (!isAbandoned.test(state)) {
            throw new IllegalStateException("another version of the job has combined records for the state '" + state
                    + "', which this one lacks. The range goes on once an upgrade reaches it. If this version is the newer,"
                    + " give it --abandon-state " + state);
        }
    }
}
