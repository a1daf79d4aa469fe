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
        return stateOf(partition).loadsVersions() ? historyEndOf(partition) : NONE;
    }

    /** Where the partition ended when the job began to read it. A job from a savepoint has such an end too, but no load. */
    long historyEndOf(int partition) {
        return ends.computeIfAbsent(
                partition, id -> stateOf(id).backlogEndOf(layout.locate(id).index()));
    }

    private InputState stateOf(int partition) {
        return layout.inputs().get(layout.stageOf(partition)).state();
    }
}
