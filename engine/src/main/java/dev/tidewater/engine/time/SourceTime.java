package dev.tidewater.engine.time;

import dev.tidewater.api.EventTime;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * When the Kafka record that a call stems from was sent. It travels with all that the record causes on the way to a join.
 * It also travels to lookups in broadcast tables. Where those lie on no way to a join, times of day stand for those of the {@link ProgressClock}.
 *
 * @param stampMillis the record's timestamp, which is negative if it has none
 * @param sentAfterMillis a time of the {@link ProgressClock} at which Kafka had not acknowledged the record yet
 * @param readMillis a time of that clock at which the job had read it
 * @param isLoaded whether it is a change that was made while a new job loaded its table. A backfill sees it, whatever its timestamp
 * @param stamper whose the timestamp is
 */
public record SourceTime(long stampMillis, long sentAfterMillis, long readMillis, boolean isLoaded, Stamper stamper) {
    private static final long NO_STAMP = -1;

    /** A join takes such a record as it arrives. */
    public static final SourceTime UNKNOWN =
            new SourceTime(NO_STAMP, WatermarkRule.NONE, WatermarkRule.NONE, Stamper.OTHER);

    public static final int BYTES = 3 * Long.BYTES;

    /** The job was not behind if it read a record within this long of the last time at which it had not been sent. */
    public static final long PROMPT_MILLIS = 400;

    /** Of two ranges that keep up, one may read this much later than the other. */
    private static final long READ_JITTER_MILLIS = 100;

    /** A sound sender may keep a record this long after it has stamped it: for its {@code linger.ms}, or for want of a core. */
    public static final long SENDING_MILLIS = 400;

    /** A Kafka producer gives a record up after two minutes, unless it has another {@code delivery.timeout.ms}. */
    public static final Duration LONGEST_DELIVERY = Duration.ofMinutes(3);

    /** No {@link ProgressClock} comes near this bit. */
    private static final int STAMPER_SHIFT = 61;

    public SourceTime(long stampMillis, long sentAfterMillis, long readMillis, Stamper stamper) {
        this(Math.max(stampMillis, NO_STAMP), sentAfterMillis, readMillis, false, stamper);
    }

    /** A loaded change's stamp is stored with its bits inverted. The stamper is in the top bits of the time of reading, if there is one. */
    public static SourceTime readFrom(ByteBuffer in) {
        long stored = in.getLong();
        boolean isLoaded = stored < NO_STAMP;
        long sentAfterMillis = in.getLong();
        long read = in.getLong();
        Stamper stamper = Stamper.ofBits(read >> STAMPER_SHIFT);
        long readMillis = read - (stamper.bits() << STAMPER_SHIFT);
        return new SourceTime(isLoaded ? ~stored : stored, sentAfterMillis, readMillis, isLoaded, stamper);
    }

    public ByteBuffer writeTo(ByteBuffer out) {
        return out.putLong(isLoaded ? ~stampMillis : stampMillis)
                .putLong(sentAfterMillis)
                .putLong(readMillis < 0 ? readMillis : readMillis | (stamper.bits() << STAMPER_SHIFT));
    }

    public boolean hasStamp() {
        return stampMillis >= 0;
    }

    public boolean isPrompt() {
        return readMillis <= sentAfterMillis + PROMPT_MILLIS;
    }

    /** Whether it reached Kafka longer after its timestamp than a sound sender takes. Its times must be times of day. */
    public boolean isStampedEarly() {
        return sentAfterMillis > stampMillis && sentAfterMillis - stampMillis > SENDING_MILLIS;
    }

    public SourceTime readAt(long millis) {
        return new SourceTime(stampMillis, sentAfterMillis, millis, isLoaded, stamper);
    }

    /**
     * For a change in a table's load. Unless it was made since the load began, it loses its stamp, so that every event sees it.
     *
     * @param loadStartMillis a time of day, which is 0 on a test's clock
     */
    public SourceTime inLoadSince(long loadStartMillis) {
        boolean isAhead = readMillis >= EventTime.FIRST_REAL_MILLIS
                && stampMillis > readMillis + EventTime.USUALLY_AHEAD_AT_MOST.toMillis();
        boolean isRecent = stampMillis > loadStartMillis && !isAhead;
        return new SourceTime(isRecent ? stampMillis : NO_STAMP, sentAfterMillis, readMillis, isRecent, stamper);
    }

    /**
     * Whether this record counts as sent after another that has a later timestamp. That is certain if the other had been read by then.
     * Of two that were read promptly and at about the same time, it is assumed if their timestamps are too far apart to be true,
     * even of a sender that took its time.
     */
    public boolean follows(long otherStampMillis, long otherReadMillis, boolean otherIsPrompt) {
        if (otherReadMillis < sentAfterMillis) {
            return true;
        }
        return isPrompt()
                && otherIsPrompt
                && otherReadMillis <= readMillis + READ_JITTER_MILLIS
                && otherStampMillis - stampMillis > otherReadMillis - sentAfterMillis + SENDING_MILLIS;
    }
}
