package dev.tidewater.api.spi;

import dev.tidewater.api.Timer;

/** Tells the timers of a time to live, of a flow operator and of a skip from those that a job's own function has set. A job has no need of this. */
public final class EngineTimers {
    /** No tag that a person would choose starts with this. */
    public static final String OPERATOR_TAG_START = "\u0002";

    /** A chain puts this and one more character before the tags of its deeper operators. */
    public static final String CHAIN_TAG_START = Character.toString(Character.MAX_CODE_POINT);

    private EngineTimers() {}

    public static boolean include(Timer timer) {
        String tag = timer.tag();
        int start = tag.startsWith(CHAIN_TAG_START) ? CHAIN_TAG_START.length() + 1 : 0;
        return tag.startsWith(OPERATOR_TAG_START, start) || tag.startsWith(Expiry.TAG_START, start);
    }
}
