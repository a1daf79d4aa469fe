package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * A moment at which Kafka had acknowledged none of a range's unread input, by two clocks. Neither would do alone: the progress clock may have
 * leapt since, and nodes that all restart forget its earlier leaps.
 *
 * @param progressMillis by the {@link dev.tidewater.engine.time.ProgressClock}
 * @param electedMillis the time of day of the last election in that input, while it can still explain a record that was held up; or 0
 */
public record EndConfirmation(
        @Field(1) long progressMillis,
        @Field(2) long timeOfDayMillis,
        @Field(value = 1503, optional = true) long electedMillis) {
    public EndConfirmation(long progressMillis, long timeOfDayMillis) {
        this(progressMillis, timeOfDayMillis, 0);
    }

    /** What holds for all of these. It is empty unless each has one. */
    public static Optional<EndConfirmation> inherit(List<SourcePosition> parts) {
        return parts.stream().anyMatch(part -> part.confirmation().isEmpty())
                ? Optional.empty()
                : parts.stream().flatMap(part -> part.confirmation().stream()).reduce(EndConfirmation::earlierOf);
    }

    private static EndConfirmation earlierOf(EndConfirmation one, EndConfirmation other) {
        return new EndConfirmation(
                Math.min(one.progressMillis, other.progressMillis),
                Math.min(one.timeOfDayMillis, other.timeOfDayMillis),
                Math.max(one.electedMillis, other.electedMillis));
    }
}
