package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.JobApi;
import dev.tidewater.verify.chaos.clients.Kafka;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** The clients of one kind of job. A {@link Trial} drives them, and brings the faults and the rescales. */
interface Workload extends AutoCloseable {
    /** What a workload may use of its trial. */
    record Setting(Options options, Kafka kafka, JobApi api, Goals goals, SplittableRandom random, Recorder recorder) {}

    /** The most that the job's state can come to. */
    long stateBytes();

    /** Of the job's inputs and outputs. */
    Follower follower();

    /** Starts the routines that load the job until the last storm is over. */
    List<Routine> startLoad();

    /** Starts one read without waiting for it. */
    void startRead();

    /** A condition that holds once results cover all of the input that the follower has read by now. */
    Supplier<Optional<String>> backlog();

    /** Sends the last records, which bring to light whatever state was lost, and says what their results will show. */
    String sendLast();

    /** Reads all of the state, and says whether that could be done. */
    boolean readEverything();

    @Override
    void close();
}
