package dev.tidewater.engine.control.log;

import dev.tidewater.engine.commit.RepeatWatch;
import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the control log says of late copies.
 *
 * @param awaited those of terms that have ended
 * @param found where some were written, until an operator has seen that
 * @param accepted a worker reports a repeat for as long as it lives
 */
public record LoggedRepeats(
        @Field(1) List<LateCopy> awaited,
        @Field(2) List<LateCopy.Repeat> found,
        @Field(3) List<LateCopy.Repeat> accepted) {
    static final LoggedRepeats NONE = new LoggedRepeats(List.of(), List.of(), List.of());

    public boolean isKnown(LateCopy.Repeat repeat) {
        return found.contains(repeat) || accepted.contains(repeat);
    }

    LoggedRepeats after(ControlEvent.OfRepeats event) {
        return switch (event) {
            case ControlEvent.CopiesAwaited(List<LateCopy> copies) ->
                new LoggedRepeats(lastOf(awaited, copies), found, accepted);
            case ControlEvent.CopiesExpired(List<LateCopy> copies) -> {
                Set<LateCopy> expired = Set.copyOf(copies);
                yield new LoggedRepeats(
                        awaited.stream().filter(copy -> !expired.contains(copy)).toList(), found, accepted);
            }
            case ControlEvent.RepeatFound(LateCopy.Repeat repeat) ->
                new LoggedRepeats(awaited, lastOf(found, List.of(repeat)), accepted);
            case ControlEvent.RepeatsAccepted _ -> new LoggedRepeats(awaited, List.of(), lastOf(accepted, found));
        };
    }

    /** A restatement holds them all, in one record. */
    private static <T> List<T> lastOf(List<T> earlier, List<T> later) {
        List<T> all = Stream.concat(earlier.stream(), later.stream()).distinct().toList();
        return List.copyOf(all.subList(Math.max(0, all.size() - RepeatWatch.MOST_COPIES), all.size()));
    }
}
