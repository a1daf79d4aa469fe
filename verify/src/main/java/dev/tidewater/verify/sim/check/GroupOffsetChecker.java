package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.protocol.CommittedOffsets;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The offsets that a job of one stage shows to Kafka's tools are never ahead of what its journals have committed. */
public final class GroupOffsetChecker {
    private static final long POLL_NANOS = 50 * Timeline.MILLIS;

    private final Timeline timeline;
    private final OwnershipChecker ownership;
    private final Supplier<Optional<JobStatus>> status;

    public GroupOffsetChecker(Timeline timeline, OwnershipChecker ownership, Supplier<Optional<JobStatus>> status) {
        this.timeline = timeline;
        this.ownership = ownership;
        this.status = status;
    }

    public void start() {
        status.get().map(CommittedOffsets::in).orElse(Map.of()).forEach((partition, shown) -> {
            long committed = ownership.committedOffset(partition.index());
            if (shown > committed) {
                throw new Violation(
                        "P5",
                        "the group would show %s at %d, but it is committed only to %d"
                                .formatted(partition, shown, committed));
            }
        });
        timeline.after(POLL_NANOS, this::start);
    }
}
