package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Verdict;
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

    private final Plans plans;
    private final ConnectionWarmup introductions;
    private @Nullable Held held;

    CommandQueue(Plans plans, ConnectionWarmup introductions) {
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
            introductions.make(plans.foreseeRescale(workers), () -> {
                if (held != null && held.order().equals(order)) {
                    release();
                }
            });
        } else {
            release();
        }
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
