package dev.tidewater.engine.controller;

import dev.tidewater.engine.controller.log.ControlLogReader;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds a job's {@link KeyLayouts} for a node that is about to start. An answer that is out of date costs only a restart: a leader
 * refuses a worker with other stages, and a controller with other stages does not lead.
 *
 * @param recoveredJob the instance that an empty control log is to be recovered from
 * @param savepoint the one that a new job is to start from
 * @param levelOfNewJob for a controller, the feature level at which it would create the job. A worker creates none
 */
public record KeyLayoutLookup(
        Topics topics, Optional<String> recoveredJob, Optional<SavepointId> savepoint, Optional<Integer> levelOfNewJob) {

    /** It fails while there is nothing to go by, and can then be tried again. */
    public void find(Loop loop, Log log, Tasks tasks, ObjectStore store, Consumer<Result<KeyLayouts>> then) {
        ControlLogReader.read(loop, log, topics.control(), read -> {
            if (read instanceof Result.Ok<ControlState>(ControlState state) && !state.isCreated()) {
                tasks.submit(Tasks.Kind.UPKEEP, () -> ofJobToCome(store), then);
            } else {
                then.accept(read.map(this::recordedIn));
            }
        });
    }

    /** A controller whose savepoint or copy is missing goes on, since it has the better words for that. */
    private KeyLayouts ofJobToCome(ObjectStore store) throws IOException {
        Optional<KeyLayouts> found = Optional.empty();
        if (recoveredJob.isPresent()) {
            found = ControlCopies.readLatest(store, recoveredJob.get())
                    .map(ControlState::recoveredFrom)
                    .map(this::recordedIn);
        } else if (savepoint.isPresent()) {
            found = new Catalog(store)
                    .find(savepoint.get())
                    .flatMap(Catalog.Entry::manifest)
                    .map(manifest -> KeyLayouts.of(manifest.writers(), false));
        }
        return found.or(() -> levelOfNewJob.map(level ->
                        level >= Feature.KEY_LAYOUTS.level() ? KeyLayouts.OF_NEW_JOB : KeyLayouts.ALL_BY_BYTES))
                .orElseThrow(() -> new IOException("no controller has created the job yet"));
    }

    /** Until a worker has run there is no state, so whatever is not re-keyed can still be checked. */
    private KeyLayouts recordedIn(ControlState state) {
        JobTopology job = state.layout();
        boolean hasLayouts = job.has(Feature.KEY_LAYOUTS);
        if (!state.provenance().writers().isEmpty()) {
            return KeyLayouts.of(state.provenance().writers(), hasLayouts);
        }
        return KeyLayouts.of(
                job.inputs().stream().map(JobTopology.Input::stage).toList(),
                stage -> topics.useOf(job.inputs().get(job.numberOf(stage)).topic()) == TopicUse.BETWEEN_STAGES,
                _ -> hasLayouts,
                hasLayouts);
    }
}
