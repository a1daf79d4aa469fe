package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;

/** One partition of a Kafka topic. */
public record Partition(@Field(1) String topic, @Field(2) int index) {
    @Override
    public String toString() {
        return topic + "-" + index;
    }
}
