package dev.tidewater.bench.engine;

import java.nio.file.Path;

/** What an operator does to a job besides rescaling it. Each call returns once that is done. */
public interface Operations {
    /** Sends SIGTERM to the worker with most state, and deletes its disk once it has exited. */
    void terminateWorker() throws InterruptedException;

    /** Returns its id. */
    String takeSavepoint(boolean stop) throws InterruptedException;

    /** Replaces a stopped job by a new one, with new processes and empty disks. */
    void restore(String savepoint) throws InterruptedException;

    /** Holds the workers' disks, and the store if the benchmark runs it. */
    Path directory();
}
