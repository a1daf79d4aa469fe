package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.FenceCheck;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.store.ScatterNotes;
import dev.tidewater.engine.worker.term.TermContext;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The output partitions that a term may publish to. Its failover looks nowhere else for the results of commits that the journal has lost,
 * so a record for any other partition is held back until the scope is wider. The controller logs that. If none does soon, the term
 * leaves one of the {@link ScatterNotes} instead.
 */
final class OutputScope {
    private final TermContext context;
    private final Ports ports;
    private final FenceCheck fenceCheck;
    private final Runnable reportSoon;
    private final Runnable onWidened;
    private final Set<Partition> wanted = new LinkedHashSet<>();
    private final Set<String> everWanted = new HashSet<>();
    private final Set<String> noted = new HashSet<>();
    private PartitionSet allowed = PartitionSet.NONE;

    OutputScope(TermContext context, FenceCheck fenceCheck, Runnable reportSoon, Runnable onWidened) {
        this.context = context;
        this.ports = context.ports();
        this.fenceCheck = fenceCheck;
        this.reportSoon = reportSoon;
        this.onWidened = onWidened;
    }

    void onAssigned(PartitionSet scope) {
        allowed = scope;
        if (wanted.removeIf(scope::contains)) {
            onWidened.run();
        }
    }

    void onSealed(List<OutputBatch> batches) {
        for (OutputBatch batch : batches) {
            if (!allowed.contains(batch.partition()) && wanted.add(batch.partition())) {
                ports.witness().saw(CoverageMark.OUTPUT_OUT_OF_SCOPE);
                reportSoon.run();
                String topic = batch.partition().topic();
                if (everWanted.add(topic)) {
                    ports.loop().schedule(context.settings().failureTimeout().dividedBy(2), () -> noteIfWanted(topic));
                }
            }
        }
    }

    /** A closer fences and then looks for notes. So a note counts only if the term is unfenced after it. */
    private void noteIfWanted(String topic) {
        Term term = context.admission().term();
        Tasks.Task<String> leave = () -> {
            ScatterNotes.leave(ports.store(), context.instance(), topic, term);
            return topic;
        };
        Runnable widen = () -> {
            noted.add(topic);
            onWidened.run();
        };
        new Backoff(ports.loop())
                .<String>persist(
                        answer -> {
                            if (wantedTopics().anyMatch(topic::equals)) {
                                ports.tasks().submit(Tasks.Kind.RECOVERY, leave, answer);
                            }
                        },
                        _ -> fenceCheck.whenPassed(widen));
    }

    boolean holds(Partition partition) {
        return !wanted.isEmpty() && wanted.contains(partition) && !noted.contains(partition.topic());
    }

    /** Those in which it has records outside the logged scope. */
    Stream<String> wantedTopics() {
        return wanted.stream().map(Partition::topic);
    }
}
