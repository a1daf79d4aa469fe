package dev.tidewater.engine.protocol;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;

/** Everything that crosses the network. */
public sealed interface Message {
    WireFormat<Message> FORMAT = new WireFormat<>(Message.class, 3);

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

    /** Worker to controller, until it has an assignment. */
    record Join(String job, long nonce, WorkerInfo info) implements Notice {}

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
