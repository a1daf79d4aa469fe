package dev.tidewater.engine.journal;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * What a restating commit tells its term's finisher about the outputs that are waiting. Most commits have nothing to tell.
 *
 * @param holds all that are in force
 * @param releases if there are holds: the epochs that the term has released, until the control log has their outputs as published
 * @param carriedFrom if there are holds: for each of the commit's first batches, which it carries again, the commit that it began in
 * @param floors the partitions to which the term has sent nothing, since it had no floor for them
 */
public record BacklogNotes(
        @Field(1) List<Hold> holds,
        @Field(2) List<Release> releases,
        @Field(3) List<Long> carriedFrom,
        @Field(4) List<LateFloor> floors,
        @Field(5) Optional<Published> published,
        @Field(value = 360, optional = true) List<Unsent> unsent) {

    public static final BacklogNotes NONE =
            new BacklogNotes(List.of(), List.of(), List.of(), List.of(), Optional.empty(), List.of());

    /** @param origins for each batch that is carried, the commit that it began in */
    public BacklogNotes carrying(List<Long> origins) {
        return new BacklogNotes(holds, releases, holds.isEmpty() ? List.of() : origins, floors, published, unsent);
    }

    /** The term's outputs from a commit on may go to a partition only once it has all those of another term's epoch. */
    public record Hold(@Field(1) Epoch awaited, @Field(2) long fromCommit) {}

    /** No later commit has outputs of this epoch. */
    public record Release(@Field(1) Epoch epoch, @Field(2) long commit) {}

    /** @param floor if it is present, it holds for all the term's records for the partition, which may be sent once this commit counts */
    public record LateFloor(
            @Field(1) Partition partition, @Field(2) Optional<Position> floor) {}

    /** The partition has acknowledged the term's records before a sequence. No other is sent until a commit restates without this. */
    public record Unsent(
            @Field(1) Partition partition, @Field(2) long fromSequence) {}

    /** All partitions but a few have the outputs up to a commit. */
    public record Published(
            @Field(1) long throughCommit, @Field(2) PartitionSet except) {}
}
