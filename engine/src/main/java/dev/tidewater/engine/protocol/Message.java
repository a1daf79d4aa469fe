package dev.tidewater.engine.protocol;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.schema.Code;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;
import java.util.Optional;

/** Everything that crosses the network. */
public sealed interface Message {
    WireFormat<Message> FORMAT = new WireFormat<>(Message.class, 7);

    /**
     * A request that wants one reply.
     *
     * @param instance the job that it is meant for, since ports are reused and all jobs have the same epoch numbers; empty
     *     for a controller, whose address is configured
     */
    record Call(long id, Address caller, String instance, Request request) implements Message {}

    /** The answer to a call. */
    record Reply(long id, Response response) implements Message {}

    /** A message that wants no reply. Each is repeated, or has another way to arrive, in case it is lost. */
    sealed interface Notice extends Message {}

    /**
     * Worker to controller, until it has an assignment.
     *
     * @param tried whether it has been through a {@link Trial}
     * @param obstacle what it could not decode there
     */
    record Join(String job, long nonce, WorkerInfo info, Code code, boolean tried, Optional<String> obstacle)
            implements Notice {
        public Join afterTrial(Optional<String> found) {
            return new Join(job, nonce, info, code, true, obstacle.or(() -> found));
        }
    }

    /** Controller to a worker whose code is new to the job: try it on this state, and ask again. */
    record Trial(long nonce, List<Sample> samples) implements Notice {}

    /** Some of the state of the stage with this number. */
    record Sample(int stage, Checkpoint checkpoint) {}

    /** Controller to worker: its code cannot read the job's state. */
    record Unfit(long nonce, String reason) implements Notice {}

    /** Worker to controller. The serial counts heartbeats; the version is that of its assignment. */
    record Heartbeat(Term term, long nonce, Address address, long serial, long version, Report report)
            implements Notice {}

    /** Controller to worker: all that it is to hold. A higher version replaces a lower. */
    record Assignment(
            Address controller, long version, Layout layout, Admission admission, List<Grant> grants, boolean dismissed)
            implements Notice {}

    /** Controller to worker: its assignment is up to date. */
    record Unchanged(Address controller) implements Notice {}

    /** Controller to worker: its term is over. */
    record Evicted(long nonce) implements Notice {}

    /** Old owner to new: this epoch is released, and its outputs are published. */
    record Handover(String instance, Checkpoint closing) implements Notice {}
}
