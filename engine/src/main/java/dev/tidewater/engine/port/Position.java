package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;

/** An offset in a partition, with the id of the topic that it belongs to. */
public record Position(@Field(1) TopicId topicId, @Field(2) long offset) {
    /** The first offset of whichever topic has the name. */
    public static final Position BEGINNING = new Position(TopicId.UNKNOWN, 0);
}
