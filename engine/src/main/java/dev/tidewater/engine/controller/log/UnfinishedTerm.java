package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.stream.Stream;

/**
 * A term that has ended while its journal still has unpublished outputs. Its journal partition is neither trimmed past them nor
 * given to another term, and every leader goes on publishing them.
 *
 * @param from where the journal is to be read from
 * @param lastCommit the last one before its fence
 * @param partitions no other output partition lacks anything of it
 * @param maxRecords how many records it left, at most
 * @param checksTail whether its journal may have lost commits, of which each of those partitions must yet be asked
 * @param resumptions oldest first
 */
public record UnfinishedTerm(
        @Field(1) Admission admission,
        @Field(2) RecoveryPoint from,
        @Field(3) long lastCommit,
        @Field(4) PartitionSet partitions,
        @Field(5) long maxRecords,
        @Field(6) boolean checksTail,
        @Field(7) List<Resumption> resumptions) {

    public Term term() {
        return admission.term();
    }

    public UnfinishedTerm with(PartitionSet left) {
        return new UnfinishedTerm(admission, from, lastCommit, left, maxRecords, checksTail, resumptions);
    }

    UnfinishedTerm with(Resumption resumption) {
        List<Resumption> all =
                Stream.concat(resumptions.stream(), Stream.of(resumption)).toList();
        return new UnfinishedTerm(admission, from, lastCommit, partitions, maxRecords, checksTail, all);
    }
}
