package dev.tidewater.engine.controller.tables;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.Lookups;
import java.util.List;
import java.util.stream.Stream;

/**
 * Logs which stages may hold records until their turns: those behind a {@code keyBy} that have a broadcast lookup or lead to one. Each held
 * record has a timer, so no plan may cut their key groups. That is logged, since the leader's code may lack a table that some worker's has.
 */
public final class TurnStages {
    private final LeaderContext context;
    private final Lookups own;

    public TurnStages(LeaderContext context) {
        this.context = context;
        this.own = Lookups.of(context.job());
    }

    /** For a job that starts from these parts of a savepoint. */
    public static JobTopology noteIn(JobTopology layout, List<Checkpoint> parts) {
        JobTopology noted = layout;
        for (Checkpoint part : parts) {
            if (part.broadcastPast().filter(BroadcastPast::mayHoldRecords).isPresent()) {
                int stage = layout.stageOf(part.range().partition());
                noted = noted.with(stage, noted.inputs().get(stage).state().takingTurns());
            }
        }
        return noted;
    }

    public void tick() {
        List<String> stages = Stream.concat(Stream.of(own), context.state().lookupsOfMembers())
                .flatMap(lookups -> lookups.turnStages().stream())
                .toList();
        for (String name : stages) {
            JobTopology layout = context.state().layout();
            int stage = layout.numberOf(name);
            InputState input = layout.inputs().get(stage).state();
            if (layout.has(Feature.LOOKUP_CUTS) && !input.takesTurns()) {
                context.decisions().decide(new ControlEvent.InputChanged(stage, input.takingTurns()));
            }
        }
    }
}
