package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.protocol.Stop;
import java.util.List;
import java.util.Optional;

/**
 * The last turn that a term's ranges may give a call, while the leader brings the job to one turn. It binds stages that read one of the job's
 * inputs. Unlike a pause it lets them go on sending marks, so later stages release all that they hold in its proper order.
 */
public final class TurnLimit {
    static final long NONE = Long.MAX_VALUE;

    private List<Integer> stages = List.of();
    private long dueMillis = NONE;

    /** That of a job which is being stopped. It does not lapse. */
    private Optional<Stop.Limit> logged = Optional.empty();

    public void onLogged(Optional<Stop.Limit> limit) {
        logged = limit;
    }

    public void set(List<Integer> limited, long lastDueMillis) {
        stages = limited;
        dueMillis = lastDueMillis;
    }

    public void lift() {
        set(List.of(), NONE);
    }

    /** No turn that is due later may be given in a stage. It is {@link #NONE} if any may. */
    long of(int stage) {
        if (logged.isPresent() && logged.get().stages().contains(stage)) {
            return logged.get().dueMillis();
        }
        return stages.isEmpty() || !stages.contains(stage) ? NONE : dueMillis;
    }
}
