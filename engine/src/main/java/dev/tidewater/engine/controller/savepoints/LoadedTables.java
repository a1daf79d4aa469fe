package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.InputPast;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Carries each input's {@link InputPast} through a savepoint, and so spares the next job the load of the tables that it has already. A
 * load shows the stream every row that the table has by then, so the events since the savepoint would see rows from their future.
 */
final class LoadedTables {
    private final JobTopology topology;
    private final Savepoint savepoint;
    private final Starts.Found starts;
    private final List<Log.Extent> extents;

    private LoadedTables(JobTopology topology, Savepoint savepoint, Starts.Found starts, List<Log.Extent> extents) {
        this.topology = topology;
        this.savepoint = savepoint;
        this.starts = starts;
        this.extents = extents;
    }

    /** It adds what the control log implies for a stage that an earlier build created, or that an upgrade has led into a join. */
    static InputPast pastToSave(Job job, JobTopology topology, int number) {
        if (!topology.has(Feature.TABLE_RECORDS)) {
            return InputPast.UNKNOWN;
        }
        Stage<?, ?> stage = job.stages().get(number);
        InputState input = topology.inputs().get(number).state();
        InputPast past = !stage.startsAfter().isEmpty() && input.awaits().isEmpty()
                ? input.past().withBegun(true)
                : input.past();
        return input.loadStartMillis(topology.createdMillis())
                .filter(_ -> job.isAwaited(stage))
                .map(past::withLoadStart)
                .orElse(past);
    }

    /**
     * @param topology as if the job were new
     * @param extents of its partitions
     */
    static JobTopology noteIn(
            JobTopology topology, Savepoint savepoint, Starts.Found starts, List<Log.Extent> extents) {
        LoadedTables tables = new LoadedTables(topology, savepoint, starts, extents);
        JobTopology result = topology;
        for (int stage = 0; stage < topology.inputs().size(); stage++) {
            result = result.with(stage, tables.restore(stage).asStoredIn(topology));
        }
        return result;
    }

    private InputState restore(int stage) {
        InputPast saved = savedPastOf(stage);
        InputPast past = stateOf(stage).past().withJoinOrder(saved.joinOrder());
        if (starts.modes().get(stage) == StageStart.Mode.RESUME) {
            past = past.withRetention(saved.retention()).withAcceptedGaps(saved.acceptedGaps());
        }
        boolean isLoadedAgain = starts.modes().get(stage) != StageStart.Mode.INTERNAL && !starts.goesOn(stage);
        if (!isLoadedAgain && saved.loadStartMillis().isPresent()) {
            past = past.withLoadStart(saved.loadStartMillis().get());
        }
        InputState input = stateOf(stage).withPast(past);
        return hasItsTables(stage) ? input.begun() : input;
    }

    private boolean hasItsTables(int stream) {
        List<Integer> tables = tablesOf(stream);
        return !stateOf(stream).awaits().isEmpty()
                && tables.stream().allMatch(starts::goesOn)
                && savedPastOf(stream).hasBegun().orElseGet(() -> offsetsShowItBegun(stream, tables));
    }

    private List<Integer> tablesOf(int stream) {
        return stateOf(stream).awaits().stream()
                .filter(stage -> starts.modes().get(stage) != StageStart.Mode.INTERNAL)
                .toList();
    }

    /** For a savepoint with no record. An import may start anywhere, so it must also be past the start of the tables. */
    private boolean offsetsShowItBegun(int stream, List<Integer> tables) {

        return isPastItsStart(stream)
                && (!savepoint.mayBeImport() || tables.stream().allMatch(this::isPastItsStart));
    }

    private boolean isPastItsStart(int stage) {
        int partitions = Math.min(
                savepoint.inputs().get(stage).partitions(),
                topology.inputs().get(stage).partitions());
        return starts.goesOn(stage)
                && IntStream.range(0, partitions).anyMatch(partition -> {
                    // A mirror or a copy does not show where the saved topic began.
                    long start = starts.modes().get(stage) == StageStart.Mode.RESUME
                            ? extents.get(topology.ids().idOf(stage, partition)).start()
                            : 0;
                    // A range that has not begun still passes the records of its partition's other ranges.
                    return savepoint.partsOf(stage, partition).stream().allMatch(part -> part.offset() > start);
                });
    }

    private InputState stateOf(int stage) {
        return topology.inputs().get(stage).state();
    }

    private InputPast savedPastOf(int stage) {
        return savepoint.inputs().get(stage).past();
    }
}
