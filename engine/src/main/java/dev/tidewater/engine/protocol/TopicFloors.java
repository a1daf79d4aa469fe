package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * How far a topic between stages may be trimmed, for all that one term cares.
 *
 * @param offsets for each partition, an offset below which no publisher of the term will ever search
 */
public record TopicFloors(@Field(1) String topic, @Field(2) List<Long> offsets) {}
