package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;
import java.nio.ByteBuffer;
import java.util.Base64;

/** The id that Kafka gives a topic when it is created. A topic that is deleted and created again has another. */
public record TopicId(@Field(1) long high, @Field(2) long low) {
    /** Stands for whichever topic has the name. Savepoints of version 0.1 have no other. */
    public static final TopicId UNKNOWN = new TopicId(0, 0);

    /** Whether both are known, and are of different topics. */
    public boolean contradicts(TopicId other) {
        return !equals(UNKNOWN) && !other.equals(UNKNOWN) && !equals(other);
    }

    /** As Kafka's tools print it. */
    @Override
    public String toString() {
        byte[] bytes =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
