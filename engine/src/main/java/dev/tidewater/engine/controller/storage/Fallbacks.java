package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Logs each open epoch's latest checkpoint that needs no journal. The collector spares its runs. */
public final class Fallbacks {
    /** A restatement of the control log holds them all, in one record, so a larger job has them for only some of its ranges. */
    private static final int MOST_RANGES = 2_048;

    private Fallbacks() {}

    public static void log(LeaderContext context, Report report) {
        if (report.fallbacks().isEmpty()) {
            return;
        }
        ControlState state = context.state();
        Set<String> kept = report.restatement().checkpoints().stream()
                .flatMap(Fallbacks::runsOf)
                .collect(Collectors.toSet());
        for (Checkpoint offered : report.fallbacks()) {
            Optional<Checkpoint> logged = state.fallbackOf(offered.epoch());
            // A run that no root has any more may have been deleted while the offer waited.
            if (state.isOpen(offered.epoch())
                    && runsOf(offered).allMatch(kept::contains)
                    && logged.map(it -> !it.equals(offered))
                            .orElse(state.fallbacks().size() < MOST_RANGES)) {
                context.decisions().decide(new ControlEvent.FallbackMoved(offered));
            }
        }
    }

    private static Stream<String> runsOf(Checkpoint checkpoint) {
        return checkpoint.layers().stream().map(layer -> layer.run().name());
    }
}
