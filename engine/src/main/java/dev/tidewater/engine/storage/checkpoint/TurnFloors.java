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
    public static final TurnFloors NONE = new TurnFloors(Turn.NONE, List.of());

    /** How many keys of a range can be ahead of it. Each commit lists them until it has caught up. */
    public static final int MAX_KEYS_AHEAD = 4096;

    /**
     * Calls of one range whose cuts rise together, though they may be far from those of its other calls.
     *
     * @param partition the one that their records are in, as Kafka numbers it
     * @param partitions their keys belong there while the topic has this many
     */
    public record Track(@Field(1) int partition, @Field(2) int partitions) {
        /** Those that may come anywhere among the others, such as timers. */
        public static final Track ANY = new Track(0, 0);

        /** Those of the events that a join has held. */
        public static final Track JOINED = new Track(1, 0);
    }

    /**
     * @param hashes if there are any, it is only for these keys of the slice
     * @param isAhead whether those have seen more than their range has come to. A checkpoint names no other keys
     */
    public record Lead(
            @Field(1) Slice slice,
            @Field(2) Turn turn,
            @Field(3) Track track,
            @Field(4) List<Integer> hashes,
            @Field(value = 1400, optional = true) boolean isAhead) {
        public Lead(Slice slice, Turn turn, Track track) {
            this(slice, turn, track, List.of(), false);
        }
    }

    /** The same floors for a part of a wider range. */
    record Part(Slice slice, TurnFloors floors) {
        private Stream<Lead> leads() {
            return Stream.concat(Stream.of(new Lead(slice, floors.ofAll, Track.ANY)), floors.leads.stream());
        }
    }

    /** For the keys of a slice that these parts held. There must be one. */
    static TurnFloors inherit(Slice bounds, List<Part> parts) {
        Turn lowest = parts.stream()
                .map(part -> part.floors.ofAll)
                .reduce((one, other) -> new Turn(
                        Math.min(one.dueMillis(), other.dueMillis()),
                        one.cut().earlierOf(other.cut()).onlyTablesOf(one.cut()).onlyTablesOf(other.cut())))
                .orElseThrow();
        return new TurnFloors(
                lowest,
                parts.stream()
                        .flatMap(Part::leads)
                        .filter(lead -> lead.slice.overlaps(bounds)
                                && (lead.track.equals(Track.JOINED)
                                        || !lowest.raisedTo(lead.turn).equals(lowest)))
                        .distinct()
                        .toList());
    }

    /** No key has come further. */
    public Turn highest() {
        return leads.stream().map(Lead::turn).reduce(ofAll, Turn::raisedTo);
    }

    /** For keys that have changed partitions, and whose hashes therefore still name them while slices do not. */
    TurnFloors withOnlyKeysAhead() {
        TurnFloors ahead = new TurnFloors(
                ofAll, leads.stream().filter(lead -> !lead.hashes.isEmpty()).toList());
        int keys = ahead.leads.stream().mapToInt(lead -> lead.hashes.size()).sum();
        return keys <= MAX_KEYS_AHEAD ? ahead : ahead.forAnyKey();
    }

    /** For keys that have changed partitions. Any of them may have come as far as the furthest. */
    TurnFloors forAnyKey() {
        return new TurnFloors(
                ofAll,
                leads.stream()
                        .map(Lead::turn)
                        .reduce(Turn::raisedTo)
                        .map(furthest -> new Lead(Slice.ALL, furthest, Track.ANY))
                        .stream()
                        .toList());
    }
}
