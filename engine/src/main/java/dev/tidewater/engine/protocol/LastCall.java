package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * The call of the job's code in which a worker's process ended.
 *
 * @param instanceHash tells the job from another that has used the worker's directory
 * @param partition as the job numbers them
 * @param offset and {@code timer} as in {@link CallSite}
 * @param inTimestamp and {@code ahead} as in {@link HungCall}
 * @param newestEpoch as in {@link Message.Stuck}
 * @param exhausted whether it is known to have run out of memory
 */
public record LastCall(
        @Field(1) int instanceHash,
        @Field(2) String build,
        @Field(3) int partition,
        @Field(4) long offset,
        @Field(5) String timer,
        @Field(6) boolean inTimestamp,
        @Field(7) boolean ahead,
        @Field(8) Epoch newestEpoch,
        @Field(value = 63, optional = true) boolean exhausted) {
    /** Empty if it was another job's. */
    public Optional<CallSite> siteIn(JobTopology layout) {
        if (instanceHash != layout.instance().hashCode() || !layout.reads(partition)) {
            return Optional.empty();
        }
        String stage = layout.inputs().get(layout.stageOf(partition)).stage();
        return Optional.of(
                timer.isEmpty()
                        ? CallSite.ofRecord(stage, layout.locate(partition), offset)
                        : new CallSite(stage, layout.homeOf(partition), offset, timer));
    }
}
