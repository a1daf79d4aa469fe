package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;

/**
 * The time of day as of which one call sees the broadcast tables. If it is in doubt, it lies between two times, and the call goes on only
 * while both give it the same rows.
 */
record LookupTime(Kind kind, long millis, long untilMillis) {
    /** A move, a failover or a restart takes less. Within a doubt that is no longer, the later table counts, since that keeps every promise. */
    static final long BRIEF_MILLIS = 15_000;

    static final LookupTime PROMPT = new LookupTime(Kind.PROMPT, Long.MAX_VALUE, Long.MAX_VALUE);
    static final LookupTime TIMELESS = new LookupTime(Kind.TIMELESS, Long.MAX_VALUE, Long.MAX_VALUE);

    enum Kind {
        /** The job keeps up, so the latest tables are those of the call's time. */
        PROMPT,

        /** Its time says nothing about the tables, as in a backfill. It sees the latest. */
        TIMELESS,

        /** A change whose time is in doubt counts. */
        BRIEFLY_BEHIND,

        BEHIND,

        /** It is behind, and an operator has said that all timestamps are right. */
        STAMPED
    }

    static boolean isBrief(long fromMillis, long untilMillis) {
        return fromMillis >= untilMillis - BRIEF_MILLIS;
    }

    /**
     * @param source in times of day
     * @param sinceMillis what was sent before then is a backfill
     * @param isRecent whether the source was read a moment ago
     * @param highestMillis the latest that the time can be now
     */
    static LookupTime of(SourceTime source, long sinceMillis, boolean byStamps, boolean isRecent, long highestMillis) {
        long stamp = source.stampMillis();
        long sentAfter = source.sentAfterMillis();
        boolean isSenders = source.stamper() == Stamper.SENDER;
        if (byStamps
                && (isSenders || source.stamper() == Stamper.HELD_UP)
                && stamp > sinceMillis
                && source.isStampedEarly()) {
            return at(Math.max(stamp, sentAfter - SourceTime.LONGEST_DELIVERY.toMillis()), true);
        }
        if (source.isPrompt() && isRecent) {
            return PROMPT;
        }
        boolean goesByReading = source.isPrompt() || source.stamper() == Stamper.OTHER;
        long millis = goesByReading ? Math.max(stamp, source.readMillis()) : stamp;
        if (millis <= sinceMillis) {
            return TIMELESS;
        }
        if (goesByReading || byStamps || !isSenders) {
            return at(Math.max(millis, sentAfter), byStamps);
        }
        if (source.isStampedEarly() || stamp > highestMillis + SourceTime.SENDING_MILLIS) {
            return isBrief(sentAfter, source.readMillis())
                    ? at(source.readMillis(), false)
                    : new LookupTime(Kind.BEHIND, Math.max(sentAfter, sinceMillis), source.readMillis());
        }
        return at(Math.max(stamp, sentAfter), false);
    }

    static LookupTime at(long millis, boolean byStamps) {
        return new LookupTime(byStamps ? Kind.STAMPED : Kind.BEHIND, millis, millis);
    }

    boolean isLatest() {
        return kind == Kind.PROMPT || kind == Kind.TIMELESS;
    }

    /** The later end of its doubt. */
    LookupTime withoutDoubt() {
        return new LookupTime(kind, untilMillis, untilMillis);
    }

    LookupTime asSeenAt(long nowMillis) {
        return kind == Kind.BEHIND && isBrief(millis, nowMillis)
                ? new LookupTime(Kind.BRIEFLY_BEHIND, millis, untilMillis)
                : this;
    }

    LookupTime notBefore(long leastMillis) {
        return new LookupTime(kind, Math.max(millis, leastMillis), Math.max(untilMillis, leastMillis));
    }

    /** For tables whose changes were stamped that long after they had been read, which is a little after their sending. */
    LookupTime onClockAheadBy(long aheadMillis) {
        if (aheadMillis == 0 || isLatest() || kind == Kind.STAMPED) {
            return this;
        }
        long shift = aheadMillis + SourceTime.SENDING_MILLIS;
        return new LookupTime(kind, millis + shift, untilMillis + shift);
    }

    /** For a key that may have seen the tables of a later time. It keeps those, unless an operator has chosen timestamps. */
    LookupTime after(long seenMillis) {
        return kind == Kind.STAMPED && !isBrief(millis, seenMillis) ? this : notBefore(seenMillis);
    }
}
