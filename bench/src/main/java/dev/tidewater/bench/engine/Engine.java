package dev.tidewater.bench.engine;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A stream processor that runs the metering job. One thread calls it, except that any may call {@link #stop}. */
public interface Engine {
    /** Returns once a new, empty job is running on its four topics, and the spares are ready. */
    void start(int workers, int spares) throws InterruptedException;

    /** Instead of {@link #start}, for a shard that only sends and checks: returns once the job runs. */
    default void attach() throws InterruptedException {
        throw new BenchException("this engine cannot be shared by shards; leave out --shard");
    }

    /** How many workers are still preparing for their first work, at a cost that is no part of running the job. */
    default int warmingUp() {
        return 0;
    }

    /** Returns once there are so many workers, spares included. Those that a shrink released are replaced. */
    default void provideWorkers(int workers) throws InterruptedException {}

    /** Whether {@link #provideWorkers} would have anything to do. */
    default boolean lacksWorkers(int workers) {
        return false;
    }

    String bootstrap();

    /** Once it has started. */
    default Credentials credentials() {
        return Credentials.NONE;
    }

    /** The URL under which a meter's key gives its usage, if the engine offers reads. It ends with a slash. */
    Optional<URI> keys();

    /** A page on which people can watch the run, if the engine has one. */
    default Optional<URI> console() {
        return Optional.empty();
    }

    /** Gives the command, and returns without waiting for its effect. The clock runs from the call. */
    void rescale(int workers) throws InterruptedException;

    /** Says that the input is about to get so many partitions, if the engine wants to know. */
    default void announcePartitions(int partitions) throws InterruptedException {}

    /** Says that every sender now goes by that number. */
    default void confirmPartitions(int partitions) throws InterruptedException {}

    /** Takes a worker away without warning, disk and all, and returns its name. In a move, it takes a source. */
    String fail(Failure failure) throws InterruptedException;

    default Operations operations() {
        throw new BenchException("this engine has no savepoints that the benchmark can take; leave out --engine");
    }

    /** How far the last rescale or failure has been dealt with. Called up to ten times a second. */
    Progress progress() throws InterruptedException;

    /** The input partitions that each worker read at the last {@link #progress}, if the engine says. */
    default Map<String, Set<Integer>> partitionsByWorker() {
        return Map.of();
    }

    /** Of each worker that had a share at the last {@link #progress}, if the engine says. */
    default List<StateSize> stateSizes() {
        return List.of();
    }

    /** The processes on this machine that do the job's work, spares included. */
    List<ProcessHandle> workerProcesses();

    /** The brokers on this machine that the engine started. */
    List<ProcessHandle> brokerProcesses();

    /** The controllers on this machine that the engine started. */
    default List<ProcessHandle> controllerProcesses() {
        return List.of();
    }

    /** Ends every process that it started, even in the middle of {@link #start}. */
    void stop() throws InterruptedException;

    /** How a worker fails. */
    enum Failure {
        /** {@code kill -9}: its connections close at once. */
        KILLED,
        /** {@code kill -STOP}: like a machine that has lost power, it just never answers again. */
        SILENT
    }
}
