package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.wire.Field;

/**
 * The cells that one epoch changed in a stretch of its term's commits.
 *
 * @param slice the keys that count; after a split, the commits also hold keys that do not
 * @param journal the term's journal partition
 * @param seekOffset a journal offset that is not after the first commit
 */
public record Span(
        @Field(1) Term term,
        @Field(2) Epoch epoch,
        @Field(3) Slice slice,
        @Field(4) int journal,
        @Field(5) long seekOffset,
        @Field(6) long firstCommit,
        @Field(7) long lastCommit) {
    Span narrowedTo(Slice bounds) {
        return new Span(term, epoch, slice.intersect(bounds), journal, seekOffset, firstCommit, lastCommit);
    }

    public Span extendedTo(long commit) {
        return new Span(term, epoch, slice, journal, seekOffset, firstCommit, commit);
    }
}
