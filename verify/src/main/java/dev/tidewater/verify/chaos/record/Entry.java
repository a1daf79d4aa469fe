package dev.tidewater.verify.chaos.record;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One line of the record. Times are nanoseconds since the run began, all from one clock. Keys and values hold one
 * character for each byte (ISO 8859-1), so that records which are not UTF-8 survive.
 */
public sealed interface Entry {
    /** What a producer was told. */
    enum Outcome {
        ACKNOWLEDGED,
        /** It never left the producer. */
        FAILED,
        UNKNOWN
    }

    /** A record given to a producer. The offset means something only if it was acknowledged. */
    record Sent(long id, long nanos, Outcome outcome, long offset, int fingerprint) implements Entry {
        public static int fingerprintOf(@Nullable String key, @Nullable String value) {
            return Objects.hash(key, value);
        }
    }

    /** A record of the input topic. Its id is that of its {@link Sent}, or -1 if this run did not send it. */
    record Input(
            long id,
            long offset,
            @Nullable String key,
            @Nullable String value) implements Entry {}

    /** A record of {@code usage}, and when the consumer got it. */
    record Result(long nanos, long offset, String key, String value) implements Entry {}

    /** A record of {@code notices}. */
    record Notice(long offset, String key, String value) implements Entry {}

    /** A record of {@code rejects}, filed under the input partition and offset that its headers name. */
    record Reject(
            long inputOffset,
            @Nullable String key,
            @Nullable String value,
            @Nullable String reason) implements Entry {}

    /** A read over HTTP. The code is 0 if no answer came; epoch and offset are -1 if the answer had none. */
    record Read(
            long startNanos,
            long endNanos,
            String node,
            String key,
            boolean stale,
            int code,
            long epoch,
            long offset,
            String body)
            implements Entry {
        public boolean answered() {
            return code == 200 || code == 404;
        }
    }

    /** Which job the run was of. A record without this is of metering. */
    record Subject(String job) implements Entry {}

    /** Someone else ran the cluster, so this run could neither upgrade the job nor start another. */
    record Outside(String bootstrap) implements Entry {}

    /**
     * A record of one of the shop's outputs, and when the consumer got it. The value of a late or bad record begins with the
     * partition and offset that its headers name.
     */
    record Emitted(long nanos, String topic, String key, String value) implements Entry {}

    /** A read of a named state for several keys. The code is 0 if no answer came. */
    record StateRead(
            long startNanos,
            long endNanos,
            String node,
            String state,
            List<String> keys,
            boolean stale,
            int code,
            String error,
            List<Answer> answers)
            implements Entry {}

    /** One key's part of a {@link StateRead}: a map's entries, or a value under the empty name. */
    record Answer(String key, long epoch, long offset, Map<String, String> cells) {}

    /** A savepoint that a node has called complete. */
    record Savepoint(long askedNanos, String id) implements Entry {}

    /** A whole export of a savepoint. Each is filed under a number of its own. */
    record Export(String id, boolean atTheEnd, List<String> lines) implements Entry {}

    /** The moment between the end of the first job and the start of one from its savepoint. */
    record Heir(long nanos, String savepoint) implements Entry {}

    /** Who owned what, by one answer to a status request. */
    record Owners(long nanos, List<Tenure> tenures) implements Entry {}

    /** A range's epoch and its owner's term. */
    record Tenure(long epoch, long term, int partition, int from, int until) {}

    /** A rescale or repartition, and the code that it got. The plan's number means something only with a 200. */
    record Order(long startNanos, long nanos, String request, int code, long plan) implements Entry {}

    /** A request without the token that it needs, and the code that it got, or 0. It had the read token or no good one. */
    record Trespass(long nanos, String node, String request, boolean mayRead, int code, String body) implements Entry {}

    /** A fault that has been made and undone. */
    record Fault(long startNanos, long endNanos, String what, boolean duringMove) implements Entry {}

    /** An operation on Kafka or the store, from its start until it was undone or got over. */
    record Operated(long startNanos, long endNanos, String what) implements Entry {}

    /** A time in which no controller ran, and nothing else was wrong. */
    record Interregnum(long startNanos, long endNanos) implements Entry {}

    /**
     * What one status said of the job's health, and how far its results had come by then.
     *
     * @param waiting for each partition of the job's first input, the records that had no result yet
     * @param done and those that had
     */
    record Health(long nanos, boolean healthy, List<Long> waiting, List<Long> done) implements Entry {}

    /** Offsets of an input partition that a remedy said it gave up. */
    record GivenUp(long from, long until) implements Entry {
        public boolean covers(Input input) {
            return from <= input.offset() && input.offset() < until;
        }
    }

    /** How many records a remedy said it might write to an output for a second time. */
    record MayRepeat(String topic, long records) implements Entry {}

    /** A record of an output that came again while the job was blocked on it or resumed. It is filed only here. */
    record Repeat(String topic, int partition, long offset) implements Entry {}

    /** A process that ended without being killed or released. */
    record Crash(long nanos, String node, int exitCode) implements Entry {}

    /** How much of each resource was in use under load. */
    record Sample(long nanos, Map<Resource, Long> use) implements Entry {}

    /** Running totals for the cores that the run may use: all their time, the part that was not idle, and the run's own part. */
    record Load(long nanos, int cores, long ticks, long busyTicks, long ownTicks) implements Entry {}

    /** The time for which a goal was awaited in vain. */
    record Missed(long startNanos, long endNanos, String goal) implements Entry {}

    /** Something that had to come about by itself once the faults had stopped, and what stood in its way if it did not. */
    record Goal(
            Kind kind,
            String name,
            long waitedMillis,
            @Nullable String obstacle) implements Entry {
        /** The promise that it belongs to. */
        public enum Kind {
            CONVERGENCE,
            TIDINESS,
            /** What the job must do about an operation on Kafka or the store, which may be to block. */
            OPERATIONS
        }
    }
}
