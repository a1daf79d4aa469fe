package dev.tidewater.engine.protocol;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.cell.KeyPages;
import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.savepoint.SavepointId;
import java.util.List;
import java.util.Optional;

/** The answers to {@link Request}s. */
public sealed interface Response {
    /** Ask somebody else, or later. */
    record Declined(String reason) implements Response {}

    record Pages(List<KeyPages> keys) implements Response {}

    /** The span is complete when {@code nextCommit} is past its last. */
    record Sections(List<byte[]> sections, long nextCommit) implements Response {}

    /** There is no more when {@code nextPosition} is negative. */
    record WorkingSet(List<KeyPages> keys, int nextPosition) implements Response {}

    record Bytes(byte[] bytes) implements Response {}

    record Ready() implements Response {}

    record Value(ReadAnswer answer) implements Response {}

    record Owners(String instance, Partitioner partitioner, int partitions, List<Grant.Source> owners)
            implements Response {}

    record Status(JobStatus status) implements Response {}

    record Observed(Observation observation) implements Response {}

    record Decided(Verdict verdict) implements Response {}

    record Parts(List<Checkpoint> checkpoints) implements Response {}

    record PartsCopied(List<Checkpoint> copies, Optional<String> problem) implements Response {}

    /** The job's latest savepoints, oldest first. */
    record Saves(String job, Optional<String> refusal, List<SaveStatus> latest) implements Response {
        public Saves only(SavepointId id) {
            return new Saves(
                    job,
                    refusal,
                    latest.stream().filter(status -> status.id().equals(id)).toList());
        }
    }
}
