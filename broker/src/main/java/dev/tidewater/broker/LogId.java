package dev.tidewater.broker;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.apache.kafka.common.Uuid;

/**
 * One partition's log, on whichever node.
 *
 * @param name of its directory, which a topic that was deleted may have had too
 */
record LogId(String name, Uuid topicId) {
    static final LogId QUORUM = new LogId("__cluster_metadata-0", Uuid.METADATA_TOPIC_ID);

    static LogId readFrom(DataInput in) throws IOException {
        return new LogId(in.readUTF(), new Uuid(in.readLong(), in.readLong()));
    }

    void writeTo(DataOutput out) throws IOException {
        out.writeUTF(name);
        out.writeLong(topicId.getMostSignificantBits());
        out.writeLong(topicId.getLeastSignificantBits());
    }
}
