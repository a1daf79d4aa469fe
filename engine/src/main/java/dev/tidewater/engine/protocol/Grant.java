package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * One epoch that a worker holds.
 *
 * @param offsetHint an input offset that is near its start, so that reading can begin before its predecessors close
 * @param sources earlier owners of its keys that still have their copies, newest first
 * @param successors who waits for its release; empty while it is current
 * @param closed whether the control log has its closing checkpoint, so that it is kept only as a source
 */
public record Grant(
        @Field(1) Epoch epoch,
        @Field(2) Range range,
        @Field(3) List<Predecessor> predecessors,
        @Field(4) long offsetHint,
        @Field(5) List<Source> sources,
        @Field(6) List<Successor> successors,
        @Field(7) boolean closed) {

    /** An epoch that must close first. */
    public record Predecessor(
            @Field(1) Epoch epoch, @Field(2) Optional<Checkpoint> closing) {}

    /** A frozen copy. */
    public record Source(
            @Field(1) Epoch epoch,
            @Field(2) Range range,
            @Field(3) Address address) {}

    /** A later epoch, whose owner has no address if it is gone. */
    public record Successor(@Field(1) Epoch epoch, @Field(2) Optional<Address> address) {}
}
