package dev.tidewater.engine.worker.broadcast;

import java.util.List;

/**
 * The last turn that a term's ranges may give a call, while the leader brings the job to one turn. It binds stages that read one of the job's
 * inputs. Unlike a pause it lets them go on sending marks, so later stages release all that they hold in its proper order.
 */
public final class TurnLimit {
    static final long NONE = Long.MAX_VALUE;

    private List<Integer> stages = List.of();
    private long dueMillis = NONE;

    public void set(List<Integer> limited, long lastDueMillis) {
        stages = limited;
        dueMillis = lastDueMillis;
    }

    public void lift() {
        set(List.of(), NONE);
    }

    /** No turn that is due later may be given in a stage. It is {@link #NONE} if any may. */
    long of(int stage) {
        return stages.isEmpty() || !stages.contains(stage) ? NONE : dueMillis;
    }
}
