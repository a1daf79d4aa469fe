package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.stream.Stream;

/**
 * The turns that a range's keys have come to.
 *
 * @param leads the keys that have come further than the others, as those of one part of a joined range may have
 */
public record TurnFloors(@Field(1) Turn ofAll, @Field(2) List<Lead> leads) {
    public record Lead(@Field(1) Slice slice, @Field(2) Turn turn) {}

    /** The same floors for a part of a wider range. */
    record Part(Slice slice, TurnFloors floors) {
        private Stream<Lead> leads() {
            return Stream.concat(Stream.of(new Lead(slice, floors.ofAll)), floors.leads.stream());
        }
    }

    /** For the keys of a slice that these parts held. There must be one. */
    static TurnFloors inherit(Slice bounds, List<Part> parts) {
        Turn lowest = parts.stream()
                .map(part -> part.floors.ofAll)
                .reduce((one, other) -> new Turn(
                        Math.min(one.dueMillis(), other.dueMillis()), one.cut().earlierOf(other.cut())))
                .orElseThrow();
        return new TurnFloors(
                lowest,
                parts.stream()
                        .flatMap(Part::leads)
                        .filter(lead -> lead.slice.overlaps(bounds)
                                && !lowest.raisedTo(lead.turn).equals(lowest))
                        .distinct()
                        .toList());
    }

    /** For keys that have changed partitions. Any of them may have come as far as the furthest. */
    TurnFloors forAnyKey() {
        return new TurnFloors(
                ofAll,
                leads.stream()
                        .map(Lead::turn)
                        .reduce(Turn::raisedTo)
                        .map(furthest -> new Lead(Slice.ALL, furthest))
                        .stream()
                        .toList());
    }
}
