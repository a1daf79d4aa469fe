package dev.tidewater.engine.worker.order;

/**
 * Which timers in processing time go before one event: those up to these times. Each is at most the next.
 *
 * @param inputMillis for the job's own timers. Every record that the job's inputs had by then comes before the event
 * @param readMillis for <em>prompt</em> timers, which are the engine's and those that were due when they were set. The event was read then, so
 *     timers that keep falling due cannot starve it
 * @param nowMillis for the prompt timers of the event's own key group, so that none is late for its key
 */
public record DueTimes(long inputMillis, long readMillis, long nowMillis) {
    /** No timer is due. */
    public static final DueTimes NONE = new DueTimes(Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);

    public DueTimes {
        if (inputMillis > readMillis || readMillis > nowMillis) {
            throw new IllegalArgumentException(
                    "due times are out of order: " + inputMillis + ", " + readMillis + ", " + nowMillis);
        }
    }

    public DueTimes atLeast(DueTimes other) {
        return with(
                Math.max(inputMillis, other.inputMillis),
                Math.max(readMillis, other.readMillis),
                Math.max(nowMillis, other.nowMillis));
    }

    /** Most events have the times of the one before, and then nothing is allocated. */
    DueTimes with(long input, long read, long now) {
        return input == inputMillis && read == readMillis && now == nowMillis ? this : new DueTimes(input, read, now);
    }
}
