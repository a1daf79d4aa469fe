package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Spares a job from a savepoint the load of the tables that it has already. A load shows the stream every row that the table has
 * by then, so the events since the savepoint would see rows from their future.
 */
final class LoadedTables {
    private LoadedTables() {}

    /**
     * A stream that the saved job had begun to read had its tables then. An import may start anywhere, so it must also be past the start of those tables.
     *
     * @param extents of the new job's partitions
     */
    static JobTopology noteIn(
            JobTopology topology, Savepoint savepoint, List<StageStart.Mode> modes, List<Log.Extent> extents) {
        boolean isImport =
                savepoint.publisher().map(Savepoint.Publisher::isOfImport).orElse(true);
        IntPredicate hadBegun = stage ->
                modes.get(stage).goesOn() && isPastItsStart(topology, savepoint, stage, extents, modes.get(stage));
        IntPredicate goesOn = stage -> modes.get(stage) == StageStart.Mode.INTERNAL
                || (isImport ? hadBegun.test(stage) : modes.get(stage).goesOn());
        JobTopology result = topology;
        for (int stage = 0; stage < modes.size(); stage++) {
            InputState input = topology.inputs().get(stage).state();
            if (!input.awaits().isEmpty()
                    && hadBegun.test(stage)
                    && input.awaits().stream().allMatch(goesOn::test)) {
                result = result.with(stage, input.withAwaits(List.of()));
            }
        }
        return result;
    }

    private static boolean isPastItsStart(
            JobTopology topology, Savepoint savepoint, int stage, List<Log.Extent> extents, StageStart.Mode mode) {
        int partitions = Math.min(
                savepoint.inputs().get(stage).partitions(),
                topology.inputs().get(stage).partitions());
        return IntStream.range(0, partitions).anyMatch(partition -> {
            // A mirror does not show where the saved topic began.
            long start = mode == StageStart.Mode.MIRROR
                    ? 0
                    : extents.get(topology.ids().idOf(stage, partition)).start();
            return savepoint.partsOf(stage, partition).stream().anyMatch(part -> part.offset() > start);
        });
    }
}
