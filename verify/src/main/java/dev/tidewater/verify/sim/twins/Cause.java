package dev.tidewater.verify.sim.twins;

/** The input record whose arrival lets a call happen: an event's own, or the one that fires a timer. It is known to lie between two. */
record Cause(Sent earliest, Sent latest) {
    static Cause of(Sent sent) {
        return new Cause(sent, sent);
    }

    /** The cause of a call that waits for both. */
    Cause and(Cause other) {
        return new Cause(laterOf(earliest, other.earliest), laterOf(latest, other.latest));
    }

    private static Sent laterOf(Sent one, Sent other) {
        return other.arrivalMillis() > one.arrivalMillis() ? other : one;
    }
}
