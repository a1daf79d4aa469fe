package dev.tidewater.engine.time;

import dev.tidewater.engine.port.Records;

/** Who gave a record its timestamp. */
public enum Stamper {
    /** A timer did, or nobody has recorded it, as below feature level 2. */
    OTHER,

    /** Its sender did, which may have been at any time, and by any clock. */
    SENDER,

    /** The broker did when it arrived, since the topic has {@code LogAppendTime}. */
    BROKER;

    private static final int OF_SENDER = 1;
    private static final int OF_BROKER = 2;

    public static Stamper of(Records records) {
        return records.areStampedByBroker() ? BROKER : SENDER;
    }

    public static Stamper ofBits(long bits) {
        if (bits == OF_SENDER) {
            return SENDER;
        }
        return bits == OF_BROKER ? BROKER : OTHER;
    }

    /** As it is stored, in two bits that earlier builds left at 0. */
    public long bits() {
        return switch (this) {
            case OTHER -> 0;
            case SENDER -> OF_SENDER;
            case BROKER -> OF_BROKER;
        };
    }
}
