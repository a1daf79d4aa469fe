package dev.tidewater.engine.worker.commit;

import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.PartitionSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The output partitions that the control log lets a term publish to. Its failover looks nowhere else for the results of commits that
 * the journal has lost, so a record for any other partition is held back until the controller has widened the scope.
 */
final class OutputScope {
    private final CoverageSink witness;
    private final Runnable reportSoon;
    private final Runnable onWidened;
    private final Set<Partition> wanted = new LinkedHashSet<>();
    private PartitionSet allowed = PartitionSet.NONE;

    OutputScope(CoverageSink witness, Runnable reportSoon, Runnable onWidened) {
        this.witness = witness;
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
                witness.saw(CoverageMark.OUTPUT_OUT_OF_SCOPE);
                reportSoon.run();
            }
        }
    }

    boolean holds(Partition partition) {
        return !wanted.isEmpty() && wanted.contains(partition);
    }

    /** Those for which it holds records back. */
    Stream<String> wantedTopics() {
        return wanted.stream().map(Partition::topic);
    }
}
