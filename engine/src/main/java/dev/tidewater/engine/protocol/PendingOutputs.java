package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.wire.Field;

/**
 * The output partitions that may still lack results of an epoch which has been handed over. Later owners of its keys publish
 * nothing there meanwhile. The true set only shrinks, so any two accounts of it may be intersected.
 *
 * @param maxRecords how many records its owner had left to publish when it was handed over, at most
 * @param lastCommit its owner's journal must reach this far, or some of them may be lost
 */
public record PendingOutputs(
        @Field(1) Epoch epoch,
        @Field(2) Range range,
        @Field(3) Term owner,
        @Field(4) PartitionSet partitions,
        @Field(5) long maxRecords,
        @Field(6) long lastCommit) {

    public boolean isEmpty() {
        return partitions.isEmpty();
    }

    public PendingOutputs narrowedTo(PartitionSet others) {
        return with(partitions.intersect(others));
    }

    public PendingOutputs with(PartitionSet others) {
        return new PendingOutputs(epoch, range, owner, others, maxRecords, lastCommit);
    }
}
