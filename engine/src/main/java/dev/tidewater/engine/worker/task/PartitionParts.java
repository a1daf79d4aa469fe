package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.worker.commit.DeadLetterWriter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a range needs for each of the partitions that it reads, by their ids. Most ranges read one, which costs no lookup. */
final class PartitionParts {
    private record Parts(int partition, DeadLetterWriter rejects, Verdicts verdicts) {}

    private final TaskContext context;
    private final Map<Integer, Parts> byPartition = new HashMap<>();
    private @Nullable Parts latest;

    PartitionParts(TaskContext context) {
        this.context = context;
    }

    DeadLetterWriter rejectsFrom(int partition) {
        return of(partition).rejects();
    }

    Verdicts verdictsOn(int partition) {
        return of(partition).verdicts();
    }

    private Parts of(int partition) {
        if (latest == null || latest.partition() != partition) {
            latest = byPartition.computeIfAbsent(partition, this::create);
        }
        return latest;
    }

    private Parts create(int partition) {
        DeadLetterWriter rejects = new DeadLetterWriter(
                context.stages().of(partition).stage(),
                context.stages().layout().locate(partition),
                context.draft(),
                context.termContext().counters());
        return new Parts(partition, rejects, new Verdicts(context, partition));
    }
}
