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
 * @param arrivedByMillis a time of that clock at which Kafka had the record. With the time before, it makes the {@link RecordWindow}.
 *     A join orders records by their windows, but has an event wait for all that Kafka had when the event was read
 * @param dating how the window was found
 */
public record SourceTime(
        long stampMillis,
        long sentAfterMillis,
        long readMillis,
        boolean isLoaded,
        Stamper stamper,
        long arrivedByMillis,
        Dating dating) {
    /** How a record's window was found. */
    public enum Dating {
        /** It ends when the record was read, as for a timer, or below {@link dev.tidewater.engine.protocol.Feature#TICKS}. */
        BY_READING,

        /** It is the record's {@link RecordWindow}. */
        BY_WINDOW,

        /**
         * The same, and the window began longer after the record's timestamp than a sound sender takes. The record's reader says so, since
         * nobody can tell later what time of day a reading of the clock stood for.
         */
        BY_WINDOW_AFTER_STAMP
    }

    private static final long NO_STAMP = -1;

    /** A join takes such a record as it arrives. */
    public static final SourceTime UNKNOWN =
            new SourceTime(NO_STAMP, WatermarkRule.NONE, WatermarkRule.NONE, Stamper.OTHER);

    public static final int BYTES = 3 * Long.BYTES;

    /** The job saw a record arrive if its window is no wider than this. */
    public static final long PROMPT_MILLIS = 400;

    /** A sound sender may keep a record this long after it has stamped it: for its {@code linger.ms}, or for want of a core. */
    public static final long SENDING_MILLIS = 400;

    /** A Kafka producer gives a record up after two minutes, unless it has another {@code delivery.timeout.ms}. */
    public static final Duration LONGEST_DELIVERY = Duration.ofMinutes(3);

    /** No {@link ProgressClock} comes near this bit. */
    private static final int STAMPER_SHIFT = 61;

    /** The top three bits of a stored window, which no time has. Below them are the dating's bit and two spans. */
    private static final long WINDOW_MARK = 0b101;

    private static final int SPAN_BITS = 30;
    private static final long MAX_SPAN_MILLIS = (1L << SPAN_BITS) - 1;

    public SourceTime(long stampMillis, long sentAfterMillis, long readMillis, boolean isLoaded, Stamper stamper) {
        this(stampMillis, sentAfterMillis, readMillis, isLoaded, stamper, readMillis, Dating.BY_READING);
    }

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
        long stampMillis = isLoaded ? ~stored : stored;
        if (sentAfterMillis >>> STAMPER_SHIFT != WINDOW_MARK) {
            return new SourceTime(stampMillis, sentAfterMillis, readMillis, isLoaded, stamper);
        }
        long window = sentAfterMillis;
        long arrivedByMillis = readMillis - ((window >>> SPAN_BITS) & MAX_SPAN_MILLIS);
        long widthMillis = window & MAX_SPAN_MILLIS;
        return new SourceTime(
                stampMillis,
                widthMillis == MAX_SPAN_MILLIS ? WatermarkRule.NONE : arrivedByMillis - widthMillis,
                readMillis,
                isLoaded,
                stamper,
                arrivedByMillis,
                ((window >>> (2 * SPAN_BITS)) & 1) == 0 ? Dating.BY_WINDOW : Dating.BY_WINDOW_AFTER_STAMP);
    }

    public ByteBuffer writeTo(ByteBuffer out) {
        return out.putLong(isLoaded ? ~stampMillis : stampMillis)
                .putLong(hasWindow() ? storedWindow() : sentAfterMillis)
                .putLong(readMillis < 0 ? readMillis : readMillis | (stamper.bits() << STAMPER_SHIFT));
    }

    /** It takes the place of the window's start, as two spans back from the reading. A span of over twelve days makes the window wider. */
    private long storedWindow() {
        long ageMillis = Math.clamp(readMillis - arrivedByMillis, 0, MAX_SPAN_MILLIS);
        long widthMillis = sentAfterMillis == WatermarkRule.NONE
                ? MAX_SPAN_MILLIS
                : Math.clamp(readMillis - ageMillis - sentAfterMillis, 0, MAX_SPAN_MILLIS);
        long datingBit = dating == Dating.BY_WINDOW ? 0 : 1;
        return (WINDOW_MARK << STAMPER_SHIFT) | (datingBit << (2 * SPAN_BITS)) | (ageMillis << SPAN_BITS) | widthMillis;
    }

    public boolean hasWindow() {
        return dating != Dating.BY_READING;
    }

    /** Whether its window ended before it was read, since the job was behind. */
    public boolean isFromBacklog() {
        return arrivedByMillis < readMillis;
    }

    public boolean hasStamp() {
        return stampMillis >= 0;
    }

    public boolean isPrompt() {
        return arrivedByMillis <= sentAfterMillis + PROMPT_MILLIS;
    }

    /** Whether it reached Kafka longer after its timestamp than a sound sender takes. Its times must be times of day. */
    public boolean isStampedEarly() {
        return isEarly(stampMillis, sentAfterMillis);
    }

    /** The same for a record that Kafka did not have yet at a time of day. */
    public static boolean isEarly(long stampMillis, long sentAfterMillis) {
        return sentAfterMillis > stampMillis && sentAfterMillis - stampMillis > SENDING_MILLIS;
    }

    public SourceTime readAt(long millis) {
        return new SourceTime(stampMillis, sentAfterMillis, millis, isLoaded, stamper, millis, dating);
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
        return new SourceTime(
                isRecent ? stampMillis : NO_STAMP,
                sentAfterMillis,
                readMillis,
                isRecent,
                stamper,
                arrivedByMillis,
                dating);
    }
}
