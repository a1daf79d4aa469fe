package dev.tidewater.engine.controller.autoscale;

/**
 * What a job asks of its workers at one moment. Work is in seconds of an engine's thread, so work for each second is a number of
 * workers that are always busy.
 *
 * @param work what it takes each second to keep up with the input, as far as more workers could do it
 * @param backlog the work that waits only for want of workers
 * @param eventsPerSecond that arrive, at all stages together
 * @param busy the work that is being done each second
 * @param fullShare if most workers can do no more, how busy those are on average; otherwise 0. The rest of their time goes to reading
 *     and committing, or to waiting for state or a service
 */
public record Workload(
        double work, double backlog, double eventsPerSecond, double busy, double fullShare, Condition condition) {

    /** From best to worst. */
    public enum Condition {
        KEEPING_UP,
        /** A worker has a backlog, which may only be a burst. */
        PRESSED,
        /** State is on its way, so some figures are missing and others too high. */
        MOVING,
        /** A range is blocked, or has records that have waited for a window. */
        BEHIND,
        /** Some input cannot be seen, or some worker cannot commit. */
        BLIND;

        Condition or(Condition other) {
            return compareTo(other) >= 0 ? this : other;
        }
    }
}
