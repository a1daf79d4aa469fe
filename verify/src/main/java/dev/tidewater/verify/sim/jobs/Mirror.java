package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.verify.sim.jobs.Ledger.Line;

/** A job of whole records. It mirrors a table with its headers and tombstones, and writes down where each change came from. */
public final class Mirror {
    public static final String INPUT = Ledger.INPUT;

    /** Its codec lets the engine put off encoding, so that tombstones come among both kinds of replaceable upserts. */
    public static final Output<String, Line> ROWS = Output.upserts("rows", Codecs.STRING, Line.CODEC);

    public static final Output<String, String> ORIGINS =
            Output.appends("origins", Codecs.STRING, Codecs.STRING).withEventTime();

    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    private Mirror() {}

    public static Job job(Partitioner partitioner) {
        return Job.reading(INPUT, Codecs.STRING, Line.CODEC)
                .partitionedBy(partitioner)
                .takingTombstones()
                .keeping(COUNT)
                .writing(ROWS, ORIGINS)
                .process((key, row, context) -> {
                    InputRecord input = context.inputRecord().orElseThrow();
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    if (row == null || !input.headers().isEmpty()) {
                        context.emit(ROWS, new OutputRecord<>(key, row, input.headers()));
                    } else {
                        context.emit(ROWS, key, row);
                    }
                    context.emit(ORIGINS, key, origin(count, input.topic(), input.partition(), input.offset()));
                });
    }

    public static String origin(long count, String topic, int partition, long offset) {
        return count + " " + topic + "-" + partition + "@" + offset;
    }
}
