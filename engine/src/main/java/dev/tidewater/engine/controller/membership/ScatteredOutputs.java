package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.OutputScopes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Widens the {@link OutputScopes} when a worker or a finisher finds that an output's results need not keep to them. */
public final class ScatteredOutputs {
    private static final Logger LOG = LoggerFactory.getLogger(ScatteredOutputs.class);

    private ScatteredOutputs() {}

    public static void log(LeaderContext context, String topic) {
        ControlState state = context.state();
        if (!state.outputs().scopes().isScattered(topic, state.layout())) {
            LOG.info(
                    "The results in {} are not partitioned like their events, so any worker may write to all of it",
                    topic);
            context.decisions().decide(new ControlEvent.OutputScattered(topic));
        }
    }
}
