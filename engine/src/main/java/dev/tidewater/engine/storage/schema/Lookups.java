package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * What controllers must know of some code's broadcast lookups. Their own code may lack those, since an upgrade reaches them last.
 *
 * @param tables the topics of its broadcast tables
 * @param turnStages those behind a {@code keyBy} that have a lookup or lead to one, and so may hold records until their turns
 */
public record Lookups(
        @Field(1) List<String> tables, @Field(2) List<String> turnStages) {
    public static Lookups of(Job job) {
        return new Lookups(
                job.broadcastTables().stream()
                        .map(BroadcastTable::topic)
                        .distinct()
                        .toList(),
                job.stages().stream()
                        .filter(stage -> stage.isInternal() && stage.admitsState() && leadsToLookup(job, stage))
                        .map(Stage::name)
                        .toList());
    }

    private static boolean leadsToLookup(Job job, Stage<?, ?> stage) {
        return !stage.broadcastTables().isEmpty()
                || job.stages().stream()
                        .anyMatch(next -> job.sendersTo(next).contains(stage) && leadsToLookup(job, next));
    }
}
