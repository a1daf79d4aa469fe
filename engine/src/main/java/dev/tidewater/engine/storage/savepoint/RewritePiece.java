package dev.tidewater.engine.storage.savepoint;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * Some keys of a stage that is restored onto another number of partitions: those with a hash in one slice and a new partition among the
 * targets. No two pieces share a key, so each can be rewritten by itself.
 *
 * @param partitions the stage's new number
 * @param modulus a key's old and new partitions are equal modulo this
 * @param sources for each saved part that may have such keys, its layers within the slice
 */
public record RewritePiece(
        @Field(1) String stage,
        @Field(2) int partitions,
        @Field(3) int modulus,
        @Field(4) List<Integer> targets,
        @Field(5) Slice slice,
        @Field(6) List<Layers> sources) {
    /** Layers of one partition, newest first. */
    public record Layers(@Field(1) int partition, @Field(2) List<SstView> views) {}
}
