package dev.tidewater.engine.commit;

import dev.tidewater.engine.checkpoint.Restatement;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;
import java.util.Optional;

/** One record of a journal partition. Terms reuse partitions, and zombies write late, so each names its term. */
public sealed interface JournalRecord {
    WireFormat<JournalRecord> FORMAT = new WireFormat<>(JournalRecord.class, 3);

    /**
     * A checkpoint of every range of a term that advanced.
     *
     * @param wallMillis by the brokers' clocks; no batch that holds its outputs is stamped earlier
     * @param publishedThrough the outputs of all commits up to this one are in their topics
     * @param restatement includes this commit's own sections
     */
    record Commit(
            Term term,
            long number,
            long wallMillis,
            long publishedThrough,
            Optional<Restatement> restatement,
            List<Section> sections,
            List<OutputBatch> outputs)
            implements JournalRecord {}

    /** Voids all later records of a term. */
    record Fence(Term term) implements JournalRecord {}

    /** Means nothing. The controller appends one to learn whether a partition is well, and a publisher to learn the time. */
    record Probe() implements JournalRecord {}

    /** One range's part of a commit: its next input offset, its watermark, and groups of changed cells, oldest first. */
    record Section(Epoch epoch, long offset, long watermark, byte[] groups) {}

    /** Output records for one partition. Sequences here never wrap; Kafka gets their low 31 bits. */
    record OutputBatch(Partition partition, long firstSequence, int count, byte[] records) {}
}
