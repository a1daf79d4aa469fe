package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.OutputDoubt.Kind;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.Optional;

/** What has kept one {@link PartitionPublisher} from getting on, for its reports. It also spaces out the retries. */
final class PublishProblems {
    /** A request that is never answered takes much longer than this to fail often enough to be reported. */
    private static final Duration STALL = Duration.ofSeconds(15);

    private final Loop loop;
    private final Partition partition;
    private final Backoff backoff;
    private Optional<OutputDoubt> doubt = Optional.empty();
    private boolean refused;
    private long progressNanos;

    PublishProblems(Loop loop, Partition partition) {
        this.loop = loop;
        this.partition = partition;
        this.backoff = new Backoff(loop);
    }

    /** Nothing is wrong, and a stall counts from now. */
    void clear() {
        backoff.succeeded();
        doubt = Optional.empty();
        refused = false;
        progressNanos = loop.nanos();
    }

    void retry(String why, Runnable attempt) {
        backoff.retry(why, attempt);
    }

    /** Kafka answers, so earlier failures are not the cause of any wait. */
    void onAnswered() {
        backoff.succeeded();
    }

    void onDoubt(OutputDoubt found) {
        backoff.succeeded();
        doubt = Optional.of(found);
        refused = true;
    }

    void dropDoubt() {
        doubt = Optional.empty();
    }

    /** A search cannot show that a broker will take the batch that it has refused. */
    void dropDoubtOfSearch() {
        doubt = doubt.filter(it -> it.kind() == Kind.RECORD_REFUSED || it.kind() == Kind.OUT_OF_SEQUENCE);
    }

    Optional<OutputDoubt> doubt() {
        return doubt;
    }

    void setRefused(boolean byLastAnswer) {
        refused = byLastAnswer;
    }

    boolean isRefused() {
        return refused;
    }

    long progressNanos() {
        return progressNanos;
    }

    Optional<Problem> ofFailures() {
        return backoff.problem().map(why -> unavailable("cannot publish to " + partition + ": " + why));
    }

    Optional<Problem> ofStall(long stuckNanos) {
        return stuckNanos > STALL.toNanos()
                ? Optional.of(unavailable("has had no result acknowledged by " + partition + " for over "
                        + STALL.toSeconds() + " s; check that partition's leader, and the way to it"))
                : Optional.empty();
    }

    Problem ofWait(Duration forLateBatches) {
        String text = "resumes publishing to " + partition + " within " + forLateBatches.toSeconds()
                + " s, when no earlier request can still arrive. There is nothing to do. A lower"
                + " message.timestamp.before.max.ms on the topic shortens the wait, but must then stay for that long";
        return OutputProblem.OUTPUT_RESUMING.of(partition, text);
    }

    private Problem unavailable(String text) {
        return OutputProblem.OUTPUT_UNAVAILABLE.of(partition, text);
    }
}
