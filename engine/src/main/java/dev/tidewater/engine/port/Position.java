package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;

/**
 * An offset in a partition, with the id of the topic that it belongs to.
 *
 * @param leaderEpoch that of the leader whose log had reached the offset, or an earlier one. An unclean election can take the
 *     log back below the offset, and only the epoch still shows that once the log has grown again
 */
public record Position(
        @Field(1) TopicId topicId,
        @Field(2) long offset,
        @Field(value = 3, optional = true) int leaderEpoch) {
    /** The first offset of whichever topic has the name. */
    public static final Position BEGINNING = new Position(TopicId.UNKNOWN, 0, 0);

    /** As the floor of a search, it has no record read, so that only the broker's producer state counts. */
    public static final Position END = new Position(TopicId.UNKNOWN, Long.MAX_VALUE, 0);

    public Position plus(long records) {
        return new Position(topicId, offset + records, leaderEpoch);
    }
}
