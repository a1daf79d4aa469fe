package dev.tidewater.engine.savepoint;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.run.Run;
import dev.tidewater.engine.schema.JobSchema;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;

/**
 * A savepoint's manifest.
 *
 * @param label whatever the operator wanted to remember it by
 * @param inputs one for each stage; their partitions are numbered one after another in the parts' ranges
 * @param writers all code that may have written its state
 * @param parts together they cover every key once; none has spans, and each has at most one run of each family
 */
public record Savepoint(
        SavepointId id,
        String job,
        String label,
        long takenMillis,
        List<Input> inputs,
        List<JobSchema> writers,
        List<Checkpoint> parts) {
    public static final WireFormat<Savepoint> FORMAT = new WireFormat<>(Savepoint.class, 1);

    /** What one stage read. */
    public record Input(String stage, String topic, boolean isInternal, int partitions) {}

    /** One partition of a stage's input. */
    public record Place(Input input, int partition) {}

    public Place placeOf(Checkpoint part) {
        int partition = part.range().partition();
        for (Input input : inputs) {
            if (partition < input.partitions()) {
                return new Place(input, partition);
            }
            partition -= input.partitions();
        }
        throw new IllegalArgumentException("savepoint " + id + " has no input for " + part.range());
    }

    public List<Run> runs() {
        return parts.stream()
                .flatMap(part -> part.layers().stream())
                .map(Layer::run)
                .toList();
    }

    public long bytes() {
        return runs().stream().mapToLong(Run::size).sum();
    }
}
