package dev.tidewater.engine.time;

import java.nio.ByteBuffer;

/**
 * When the Kafka record that a call stems from was sent. It travels with all that the record causes on the way to a join.
 *
 * @param stampMillis the record's timestamp, which is negative if it has none. It is only ever compared with other records'
 * @param sentAfterMillis a time of the {@link ProgressClock} at which Kafka had not acknowledged the record yet
 * @param readMillis a time of that clock at which the job had read it
 */
public record SourceTime(long stampMillis, long sentAfterMillis, long readMillis) {
    private static final long NO_STAMP = -1;

    /** A join takes such a record as it arrives. */
    public static final SourceTime UNKNOWN = new SourceTime(NO_STAMP, WatermarkRule.NONE, WatermarkRule.NONE);

    public static final int BYTES = 3 * Long.BYTES;

    public static SourceTime readFrom(ByteBuffer in) {
        return new SourceTime(in.getLong(), in.getLong(), in.getLong());
    }

    public ByteBuffer writeTo(ByteBuffer out) {
        return out.putLong(stampMillis).putLong(sentAfterMillis).putLong(readMillis);
    }

    public boolean hasStamp() {
        return stampMillis >= 0;
    }

    public SourceTime withoutStamp() {
        return new SourceTime(NO_STAMP, sentAfterMillis, readMillis);
    }

    /** With a later time that it is known to have been sent after. */
    public SourceTime sentAfter(long millis) {
        return millis <= sentAfterMillis ? this : new SourceTime(stampMillis, millis, readMillis);
    }
}
