package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.check.Findings;
import dev.tidewater.bench.check.Timeline;
import dev.tidewater.bench.engine.BenchException;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A job's load and the checking of its answers. One thread gives the orders, which return at once. */
public interface Workload {
    /** One of the topics that the job reads. */
    String inputTopic();

    /** The topic of the job's main results. */
    String outputTopic();

    Findings findings();

    /** Adds partitions to the input. The senders go on as before until a {@link Cue.Spread}. */
    default void growInput(int partitions) throws InterruptedException {
        throw new BenchException("this load cannot send to an input that grows");
    }

    List<Timeline> timelines();

    /** How many answers have fallen due. */
    default long sent() {
        return timelines().stream().mapToLong(Timeline::sent).sum();
    }

    default long answered() {
        return timelines().stream().mapToLong(Timeline::answered).sum();
    }

    /** Whether this second's events were sent, and they and all before them have been answered. */
    default boolean hasAnswered(long epochSecond) {
        return timelines().stream()
                .allMatch(timeline -> timeline.hasSentIn(epochSecond + 1) && timeline.answeredThrough(epochSecond));
    }

    /** All that the brokers have stored so far, one replica of it, to within a second; 0 if it is not counted. */
    default long brokerBytes() {
        return 0;
    }

    /** How long the slowest read by key has taken since this was last called; 0 if there was none. */
    default long takeSlowestReadMillis() {
        return 0;
    }

    /** Sends the history as fast as its results come back, and returns how many events that takes. */
    long sendHistory();

    /** How many events have been answered, or only sent where a job does not answer each. */
    default long eventsDone() {
        return answered();
    }

    /** Acts on a cue, and passes it on to any other shards. */
    void give(Cue cue) throws InterruptedException;

    /** How many shards have yet to say that they have come so far. */
    default int shardsBefore(Cue.Milestone milestone) {
        return 0;
    }

    boolean hasEnded();

    /** Far in the future until the clock is started. */
    long firstLiveSecond();

    /** Reads all the state of so many keys, if the job has an event for that. */
    default void bill(int keys) {}

    /** Moves event time past all that was sent, if the job has windows that would stay open. */
    default void closeWindows() {}

    /** Whether everything has been sent and answered. */
    boolean idle();

    /** A condition that holds once all that is in the output topics now has been checked. */
    BooleanSupplier outputsChecked() throws InterruptedException;

    /** Throws if a sender or a receiver has failed. */
    void requireHealthy();

    /** Stops, counts whatever is still unanswered as wrong, and gives the verdict. Call it once. */
    Answers finish() throws InterruptedException;
}
