package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out operators' orders in the sequence in which they come. A rescale is held while its new owners are introduced
 * to their sources, but never past the next order.
 */
final class CommandQueue {
    private record Held(Request.Order order, List<Consumer<Verdict>> askers) {}

    /** Rescales that come closer together than this are likely to be followed by another. */
    private static final long WAVERING_NANOS = Duration.ofSeconds(10).toNanos();

    private final LeaderContext context;
    private final Plans plans;
    private final ConnectionWarmup introductions;
    private @Nullable Held held;
    private long recentUntilNanos = Long.MIN_VALUE;
    private boolean followedAnother;

    CommandQueue(LeaderContext context, Plans plans, ConnectionWarmup introductions) {
        this.context = context;
        this.plans = plans;
        this.introductions = introductions;
    }

    void take(Request.Order order, Consumer<Verdict> then) {
        if (held != null && held.order().equals(order)) {
            held.askers().add(then);
            return;
        }
        if (plans.hasCarriedOut(order)) {
            then.accept(plans.carryOut(order));
            return;
        }
        release();
        held = new Held(order, new ArrayList<>(List.of(then)));
        if (order.command() instanceof Command.Rescale(int workers)) {
            followedAnother = context.nanos() < recentUntilNanos
                    && !context.state().epochStates().stream().allMatch(EpochState::isCurrent);
            recentUntilNanos = context.nanos() + WAVERING_NANOS;
            introductions.make(plans.foreseeRescale(workers), () -> {
                if (held != null && held.order().equals(order)) {
                    release();
                }
            });
        } else {
            release();
        }
    }

    /** Whether a rescale has just overtaken another that was itself only seconds old. */
    boolean isWavering() {
        return followedAnother && context.nanos() < recentUntilNanos;
    }

    private void release() {
        Held due = held;
        held = null;
        if (due != null) {
            Verdict verdict = plans.carryOut(due.order());
            due.askers().forEach(asker -> asker.accept(verdict));
        }
    }
}
