package dev.tidewater.engine.protocol;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Address;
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
        Epoch epoch,
        Range range,
        List<Predecessor> predecessors,
        long offsetHint,
        List<Source> sources,
        List<Successor> successors,
        boolean closed) {

    /** An epoch that must close first. */
    public record Predecessor(Epoch epoch, Optional<Checkpoint> closing) {}

    /** A frozen copy. */
    public record Source(Epoch epoch, Range range, Address address) {}

    /** A later epoch, whose owner has no address if it is gone. */
    public record Successor(Epoch epoch, Optional<Address> address) {}
}
