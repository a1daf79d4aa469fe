package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.port.InputLog;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.WatermarkRule;

/** Tells which of one range's records were held up because Kafka could not take them. All times are times of day. */
final class InputOutages {
    /** A producer sends what it has kept within this long. */
    static final long RECOVERY_MILLIS = 10_000;

    /** After an election it may first wait for the old leader, until its request times out. */
    static final long RECONNECT_MILLIS = InputLog.KAFKA_RECONNECT_TIME.toMillis();

    private long recoveredMillis = Long.MIN_VALUE;

    /** When the last outage was first and last seen. A producer that has outlasted it has kept its records for that much longer. */
    private long troubleFromMillis;

    private long troubleUntilMillis;

    /** When it last read a record promptly, away from any outage, whose timestamp was sound, and one whose timestamp was early. */
    private long soundMillis;

    private long earlyMillis;

    void onTrouble(long nowMillis) {
        troubleFromMillis = nowMillis > troubleUntilMillis + RECOVERY_MILLIS ? nowMillis : troubleFromMillis;
        troubleUntilMillis = nowMillis;
        recoveredMillis = Math.max(recoveredMillis, nowMillis + RECOVERY_MILLIS);
    }

    /**
     * For a record that its sender has stamped.
     *
     * @param troubleMillis the last trouble that the controllers had seen when it arrived, or {@link WatermarkRule#NONE}
     * @param excusedMillis see {@link Elections#excusedUntil}
     */
    Stamper stamperOf(SourceTime record, long troubleMillis, long excusedMillis) {
        long untilMillis = Math.max(Math.max(recoveredMillis, excusedMillis), troubleMillis + RECOVERY_MILLIS);
        long stamp = record.stampMillis();
        long outageMillis = Math.max(0, troubleUntilMillis - Math.max(troubleFromMillis, stamp));
        boolean fitsAnOutage = stamp <= Math.min(untilMillis, record.readMillis() + SourceTime.SENDING_MILLIS)
                && stamp + SourceTime.LONGEST_DELIVERY.toMillis() + outageMillis >= record.sentAfterMillis();
        if (fitsAnOutage) {
            return earlyMillis > soundMillis + RECOVERY_MILLIS ? Stamper.SENDER : Stamper.HELD_UP;
        }
        if (record.isPrompt() && record.isStampedEarly()) {
            earlyMillis = record.readMillis();
        } else if (record.isPrompt()) {
            soundMillis = record.readMillis();
        }
        return Stamper.SENDER;
    }
}
