package dev.tidewater.engine.time;

/** Who gave a record its timestamp. */
public enum Stamper {
    /** A timer did, or nobody has recorded it, as below feature level 2. */
    OTHER,

    /** Its sender did, which may have been at any time, and by any clock. */
    SENDER,

    /** The broker did when it arrived, since the topic has {@code LogAppendTime}. */
    BROKER,

    /** Its sender did, at about the time when the job saw that Kafka could not take it. That explains a late arrival. */
    HELD_UP;

    private static final int OF_SENDER = 1;
    private static final int OF_BROKER = 2;
    private static final int OF_HELD_UP = 3;

    public static Stamper ofBits(long bits) {
        return switch ((int) bits) {
            case OF_SENDER -> SENDER;
            case OF_BROKER -> BROKER;
            case OF_HELD_UP -> HELD_UP;
            default -> OTHER;
        };
    }

    /** As it is stored, in two bits that earlier builds left at 0. */
    public long bits() {
        return switch (this) {
            case OTHER -> 0;
            case SENDER -> OF_SENDER;
            case BROKER -> OF_BROKER;
            case HELD_UP -> OF_HELD_UP;
        };
    }
}
