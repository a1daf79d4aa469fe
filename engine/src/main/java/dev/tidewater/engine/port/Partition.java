package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;

/**
 * One partition of a Kafka topic.
 *
 * @param topicId if it is known, the {@link Log} answers {@link Result.Fault#RECREATED} rather than use another topic of
 *     the same name
 */
public record Partition(
        @Field(1) String topic,
        @Field(2) int index,
        @Field(3) TopicId topicId) {
    /** Of whichever topic has this name. */
    public Partition(String topic, int index) {
        this(topic, index, TopicId.UNKNOWN);
    }

    public Partition withoutId() {
        return topicId.equals(TopicId.UNKNOWN) ? this : new Partition(topic, index);
    }

    /** The answer to a call for this partition, when its name leads to a topic with another id. */
    public <T> Result<T> recreatedAs(TopicId found) {
        return Result.failed(
                Result.Fault.RECREATED,
                "topic " + topic + " was deleted and created again: its id was " + topicId + " and is now " + found);
    }

    @Override
    public String toString() {
        return topic + "-" + index;
    }
}
