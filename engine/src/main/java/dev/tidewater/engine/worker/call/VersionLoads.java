package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import java.util.HashMap;
import java.util.Map;

/**
 * Where a new job's load of each table for a join as of event time ends. Such a table is often written in key order, so most of its rows
 * are late. Until a range is through them it sends later stages no watermark, and so each row can be passed on with its own time. The range's
 * own watermark rises as usual, so that checkpoints keep it.
 */
public final class VersionLoads {
    static final long NONE = Long.MIN_VALUE;

    private final Map<Integer, Long> ends = new HashMap<>();
    private JobTopology layout;

    VersionLoads(JobTopology layout) {
        this.layout = layout;
    }

    /** A reset of an input can end its load. */
    public void update(JobTopology next) {
        layout = next;
        ends.clear();
    }

    /**
     * The first offset that is not part of a load.
     *
     * @param partition as the job numbers them
     */
    public long endOf(int partition) {
        InputState input = layout.inputs().get(layout.stageOf(partition)).state();
        return input.loadsVersions()
                ? ends.computeIfAbsent(
                        partition, id -> input.backlogEndOf(layout.locate(id).index()))
                : NONE;
    }
}
