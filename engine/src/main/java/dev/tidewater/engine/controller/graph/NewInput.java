package dev.tidewater.engine.controller.graph;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * What a stage that a change of the graph adds is to read, and from where. Partitions are numbered as Kafka numbers them.
 *
 * @param offsets before which it reads nothing. There are none if it resumes
 * @param closings those of the ranges of a stage that it replaces, by home partition. It reads nothing before these either
 */
record NewInput(JobTopology.Input input, List<Long> offsets, Map<Integer, List<Checkpoint>> closings) {
    /** @param watermark gives the first one, from that at which a replaced stage has closed */
    Checkpoint startOf(int home, Epoch epoch, Range range, LongUnaryOperator watermark) {
        List<Checkpoint> closed = closings.get(home);
        Checkpoint reached =
                closed == null ? Checkpoint.empty(epoch, range, 0) : Checkpoint.inherit(epoch, range, closed);
        return reached.withEachSource(home, (source, part) -> {
            long least = source.partition() < offsets.size() ? offsets.get(source.partition()) : 0;
            Checkpoint start = least > part.offset() ? part.withOffsets(offset -> Math.max(offset, least)) : part;
            return start.withSource(start.source().withWatermarks(watermark));
        });
    }
}
