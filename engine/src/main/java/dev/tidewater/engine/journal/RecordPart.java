package dev.tidewater.engine.journal;

import dev.tidewater.engine.wire.Field;

/** One of the Kafka records that together hold a record which was too large for its topic. */
public interface RecordPart extends Addressed {
    /**
     * A stretch of the whole record's bytes.
     *
     * @param from the offset at which the writer expected the record. It rises from each of a writer's records to the next
     * @param count a record that is cut a second time, into smaller parts, has more of them
     */
    record Piece(
            @Field(1) long from,
            @Field(2) int index,
            @Field(3) int count,
            @Field(4) byte[] bytes) {}

    /** Is higher for each later writer of the partition. */
    long writer();

    Piece piece();
}
