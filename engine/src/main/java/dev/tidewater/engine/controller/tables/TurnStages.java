package dev.tidewater.engine.controller.tables;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.List;

/**
 * Logs which stages may hold records until their turns: those behind a {@code keyBy} that have a broadcast lookup or lead to one. Each held
 * record has a timer, so no plan may cut their key groups. That is logged, since the leader's code may lack a table that some worker's has.
 */
public final class TurnStages {
    private final LeaderContext context;
    private final List<String> stages;

    public TurnStages(LeaderContext context) {
        this.context = context;
        this.stages = context.job().stages().stream()
                .filter(stage -> stage.isInternal() && stage.admitsState() && leadsToLookup(context.job(), stage))
                .map(Stage::name)
                .toList();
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
        for (String name : stages) {
            JobTopology layout = context.state().layout();
            int stage = layout.numberOf(name);
            InputState input = layout.inputs().get(stage).state();
            if (layout.has(Feature.LOOKUP_CUTS) && !input.takesTurns()) {
                context.decisions().decide(new ControlEvent.InputChanged(stage, input.takingTurns()));
            }
        }
    }

    private static boolean leadsToLookup(Job job, Stage<?, ?> stage) {
        return !stage.broadcastTables().isEmpty()
                || job.stages().stream()
                        .anyMatch(next -> job.sendersTo(next).contains(stage) && leadsToLookup(job, next));
    }
}
