package dev.tidewater.api;

/**
 * Something that a job's functions or services need on each worker, such as a pool of connections or a model read from a file. Give it to
 * {@link Job#using}. Controllers and commands build the job too and open nothing, so a codec must not depend on one.
 */
public interface Resource {
    /** Runs once in a worker's process, before the worker joins the job. If it throws, the worker exits. */
    void open() throws Exception;

    /**
     * Runs when the worker exits in order, after the last call that can take effect. A service's handler may still be running. It never runs
     * if the process is killed, so no result may depend on it.
     */
    default void close() throws Exception {}
}
