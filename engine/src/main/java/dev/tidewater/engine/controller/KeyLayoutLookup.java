package dev.tidewater.engine.controller;

import dev.tidewater.engine.controller.log.ControlLogReader;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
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
        Topics topics,
        Optional<String> recoveredJob,
        Optional<SavepointId> savepoint,
        Optional<Integer> levelOfNewJob) {

    /** It fails while there is nothing to go by, and can then be tried again. */
    public void find(Loop loop, Log log, Tasks tasks, ObjectStore store, Consumer<Result<KeyLayouts>> then) {
        ControlLogReader.read(loop, log, topics.control(), read -> {
            switch (read) {
                case Result.Ok<Optional<ControlState>>(Optional<ControlState> state) ->
                    tasks.submit(Tasks.Kind.UPKEEP, () -> choose(state, store), then);
                case Result.Failed<Optional<ControlState>> failed ->
                    then.accept(Result.failed(failed.fault(), failed.detail()));
            }
        });
    }

    private KeyLayouts choose(Optional<ControlState> state, ObjectStore store) throws IOException {
        if (state.isEmpty()) {
            return without("its control log is damaged");
        }
        if (state.get().isCreated()) {
            return recordedIn(state.get(), topics);
        }
        if (recoveredJob.isPresent()) {
            Optional<ControlState> copy =
                    ControlCopies.readLatest(store, recoveredJob.get()).map(ControlState::recoveredFrom);
            return copy.isPresent()
                    ? recordedIn(copy.get(), topics)
                    : without("the store has no copy of its control log");
        }
        if (savepoint.isPresent()) {
            Optional<Savepoint> manifest =
                    new Catalog(store).find(savepoint.get()).flatMap(Catalog.Entry::manifest);
            return manifest.isPresent()
                    ? KeyLayouts.of(manifest.get().writers(), false)
                    : without("the store lacks its savepoint");
        }
        int level = levelOfNewJob.orElseThrow(() -> new IOException("no controller has created the job yet"));
        return level >= Feature.KEY_LAYOUTS.level() ? KeyLayouts.OF_NEW_JOB : KeyLayouts.ALL_BY_BYTES;
    }

    /** A worker waits. A controller goes on with the author's stages, since it then refuses the job and says how to go on. */
    private KeyLayouts without(String lack) throws IOException {
        if (levelOfNewJob.isEmpty()) {
            throw new IOException(lack);
        }
        return KeyLayouts.ALL_BY_BYTES;
    }

    /** Until a worker has run there is no state, so whatever is not re-keyed can still be checked. */
    public static KeyLayouts recordedIn(ControlState state, Topics topics) {
        JobTopology job = state.layout();
        boolean hasLayouts = job.has(Feature.KEY_LAYOUTS);
        if (!state.provenance().writers().isEmpty()) {
            KeyLayouts layouts = KeyLayouts.of(state.provenance().writers(), hasLayouts);
            return job.has(Feature.REKEYED_SOURCES)
                    ? layouts.undecidedWhereStateless(state.provenance().writers())
                    : layouts;
        }
        return KeyLayouts.of(
                job.inputs().stream().map(JobTopology.Input::stage).toList(),
                stage -> topics.useOf(job.inputs().get(job.numberOf(stage)).topic()) == TopicUse.BETWEEN_STAGES,
                _ -> hasLayouts,
                hasLayouts);
    }
}
