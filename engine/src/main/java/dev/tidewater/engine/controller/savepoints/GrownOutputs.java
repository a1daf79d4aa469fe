package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has a job from a savepoint wait for an operator if an output has gained partitions since, as the saved job would have. Otherwise
 * a reader could see a key's new results, in another partition, before its old ones. An empty output has no old ones.
 */
final class GrownOutputs {
    private GrownOutputs() {}

    static void noteIn(JobTopology layout, Savepoint savepoint, Log log, Consumer<JobTopology> then) {
        noteIn(layout, savepoint.outputSizes(), log, then);
    }

    private static void noteIn(
            JobTopology layout, List<Savepoint.OutputSize> saved, Log log, Consumer<JobTopology> then) {
        for (int i = 0; i < saved.size(); i++) {
            Savepoint.OutputSize was = saved.get(i);
            int now = layout.findOutput(was.topic())
                    .map(JobTopology.Topic::partitions)
                    .orElse(0);
            if (now > was.partitions()) {
                List<Savepoint.OutputSize> rest = saved.subList(i + 1, saved.size());
                JobTopology waiting = layout.withChanged(new JobTopology.Topic(was.topic(), was.partitions())
                        .foundWith(now)
                        .writtenWith(was.keySchemaIds()));
                log.estimateEnds(
                        was.topic(),
                        was.partitions(),
                        ends -> noteIn(isEmpty(ends) ? layout : waiting, rest, log, then));
                return;
            }
        }
        then.accept(layout);
    }

    private static boolean isEmpty(Result<List<Position>> ends) {
        return ends instanceof Result.Ok<List<Position>>(List<Position> all)
                && all.stream().allMatch(end -> end.offset() == 0);
    }
}
