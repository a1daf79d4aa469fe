package dev.tidewater.engine.protocol;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.cell.KeyPages;
import java.util.List;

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
}
