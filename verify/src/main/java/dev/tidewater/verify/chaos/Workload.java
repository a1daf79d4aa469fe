package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Headway;
import dev.tidewater.verify.chaos.clients.JobApi;
import dev.tidewater.verify.chaos.clients.Kafka;
import dev.tidewater.verify.chaos.clients.Numbering;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.cluster.Operations;
import dev.tidewater.verify.chaos.record.Recorder;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** The clients of one kind of job. A {@link Trial} drives them, and brings the faults and the rescales. */
interface Workload extends Operations.Clients, AutoCloseable {
    /** What a workload may use of its trial. */
    record Setting(
            Options options,
            Kafka kafka,
            Numbering numbering,
            JobApi api,
            Goals goals,
            SplittableRandom random,
            Recorder recorder) {}

    static boolean isForDeadLetters(String topic) {
        return topic.equals("rejects") || topic.contains(".bad-");
    }

    @Override
    default List<String> deadLetters() {
        return outputs().stream().filter(Workload::isForDeadLetters).toList();
    }

    /** The most that the job's state can come to. */
    long stateBytes();

    /** Of the job's inputs and outputs. */
    @Override
    Follower follower();

    Headway headway();

    /** Where the record files a partition of an input. */
    int filingOf(TopicPartition input);

    /** Sends what has fallen due since the last call. Only for the time before {@link #startLoad}. */
    void sendDue();

    /** Waits until that has been sent. The topics may then be changed before the next call. */
    void flush();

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
