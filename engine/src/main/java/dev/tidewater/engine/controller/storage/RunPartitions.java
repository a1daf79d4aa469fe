package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which partition each run is of, from the reports that have named it. A run's name does not say, and all its keys are of one. So
 * this tells which garbage cannot be in the lineage of an epoch that is {@linkplain Roots#unheard unheard}.
 */
public final class RunPartitions {
    /** No run is known to be shared between partitions. One that were is held for any unheard epoch. */
    private static final int SEVERAL = -1;

    private final Map<String, Integer> byName = new HashMap<>();

    private final Map<Epoch, List<SstView>> noted = new HashMap<>();

    /** Whether the last sweep had an unheard epoch. */
    private boolean isNeeded;

    public void onReport(Report report) {
        if (isNeeded) {
            report.restatement().checkpoints().forEach(this::note);
        }
    }

    private void note(Checkpoint checkpoint) {
        if (!checkpoint.layers().equals(noted.put(checkpoint.epoch(), checkpoint.layers()))) {
            checkpoint
                    .layers()
                    .forEach(layer -> byName.merge(
                            layer.run().name(),
                            checkpoint.range().partition(),
                            (one, other) -> one.equals(other) ? one : SEVERAL));
        }
    }

    public void onSweep(Roots roots) {
        isNeeded = !roots.areComplete();
        if (!isNeeded) {
            byName.clear();
            noted.clear();
        }
    }

    public void onDeleted(List<String> names) {
        names.forEach(byName::remove);
    }

    /** The runs that no unheard epoch can name. */
    public Predicate<String> beyondTheUnheard(Roots roots) {
        Set<Integer> held =
                roots.unheard().stream().map(epoch -> epoch.range().partition()).collect(Collectors.toSet());
        return name ->
                held.isEmpty() || (byName.getOrDefault(name, SEVERAL) != SEVERAL && !held.contains(byName.get(name)));
    }
}
