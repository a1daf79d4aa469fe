package dev.tidewater.engine.controller;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.FeatureLevels;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A controller's own version of the job. A leader cuts savepoints, finds keys and vets workers by it, so it must have the
 * stages, the inputs and the keys that the control log has. Its build of Tidewater must support the job's feature level.
 *
 * <p>Its state is not compared. A controller is given none, and in an upgrade it is the last to get the new code, while a
 * failover needs it all along.
 */
final class OwnCode {
    private final Job job;
    private final Topics topics;
    private final JobSchema schema;
    private final FeatureLevels levels;

    OwnCode(Job job, Topics topics, FeatureLevels levels) {
        this.levels = levels;
        this.job = job;
        this.topics = topics;
        this.schema = JobSchema.of(job, List.of());
    }

    /** Why it must not lead this job, and what to do, if it must not. */
    Optional<String> obstacleIn(ControlState state) {
        if (!state.isCreated()) {
            return Optional.empty();
        }
        return obstacleToLevelIn(state).or(() -> obstacleToJobIn(state));
    }

    Optional<String> obstacleToLevelIn(ControlState state) {
        return levels.obstacleAt(Math.max(state.requiredLevel(), levels.min()));
    }

    private Optional<String> obstacleToJobIn(ControlState state) {
        Stream<JobSchema> logged = Stream.concat(
                state.provenance().writers().stream(),
                state.oneOfEachSchema().map(member -> member.code().schema()));
        return differenceFrom(state.layout())
                .or(() -> logged.flatMap(other -> Compatibility.ofKeys(schema, other).stream())
                        .findFirst())
                .map(difference -> "its code is not the job's: " + difference
                        + ". Start it with the job's jars and parameters"
                        + (state.provenance().latestBuild().isEmpty()
                                ? ". The job has never run, so if it was created with the wrong code, give all nodes a new --name instead"
                                : ". If the job is to have this graph, its old code must lead the change."
                                        + " So start that first, and then run 'tidewater upgrade' on a local cluster,"
                                        + " or else give this controller and new workers --graph-version "
                                        + (state.layout().graphVersion() + 1)));
    }

    private Optional<String> differenceFrom(JobTopology layout) {
        List<String> stages =
                layout.inputs().stream().map(JobTopology.Input::stage).toList();
        if (!schema.stageNames().equals(stages)) {
            return Optional.of("its stages are %s, but the job's are %s".formatted(schema.stageNames(), stages));
        }
        for (int i = 0; i < stages.size(); i++) {
            Stage<?, ?> stage = job.stages().get(i);
            JobTopology.Input input = layout.inputs().get(i);
            if (!topics.inputOf(stage).equals(input.topic())) {
                return Optional.of("its stage %s reads %s, but the job's reads %s"
                        .formatted(stage.name(), topics.inputOf(stage), input.topic()));
            }
            if ((stage.onTimer() != null) != input.timers()) {
                return Optional.of("its stage %s has %s onTimer(...), but the job's was created %s one"
                        .formatted(stage.name(), input.timers() ? "no" : "an", input.timers() ? "with" : "without"));
            }
        }
        return Optional.empty();
    }
}
