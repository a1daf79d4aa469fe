package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.MapState;
import java.nio.ByteBuffer;

/** Where a {@link TimeOrder} holds a record: at its time, and then by its arrival. */
record Position(long millis, long number) {
    static final Codec<Position> CODEC = new Codec<>() {
        @Override
        public byte[] encode(Position position) {
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(position.millis() ^ Long.MIN_VALUE)
                    .putLong(position.number())
                    .array();
        }

        @Override
        public Position decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            return new Position(in.getLong() ^ Long.MIN_VALUE, in.getLong());
        }
    };

    /** After every record's. */
    static final Position END = firstOf(Long.MAX_VALUE);

    static Position firstOf(long millis) {
        return new Position(millis, 0);
    }

    /** The place behind those that a map has at a time. */
    static Position nextIn(MapState<Position, ?> records, long millis) {
        return records.scan(firstOf(millis), firstOf(millis + 1))
                .descending()
                .first()
                .map(last -> new Position(millis, last.getKey().number() + 1))
                .orElse(firstOf(millis));
    }
}
