package dev.tidewater.engine.control.log;

import dev.tidewater.engine.savepoint.SavepointId;
import dev.tidewater.engine.schema.Code;
import dev.tidewater.engine.schema.Compatibility;
import dev.tidewater.engine.schema.EarlierRelease;
import dev.tidewater.engine.schema.JobSchema;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Where a job's state comes from.
 *
 * @param origin the savepoint that the job was started from
 * @param writers all the schemas that have been at work, oldest first. None is ever dropped, since no key need have been
 *     written since.
 * @param latestBuild that of the last worker to be put to work
 */
public record Provenance(
        @Field(1) Optional<SavepointId> origin,
        @Field(2) List<JobSchema> writers,
        @Field(3) Optional<String> latestBuild) {
    static final Provenance NONE = new Provenance(Optional.empty(), List.of(), Optional.empty());

    public Provenance with(Code code) {
        return new Provenance(
                origin,
                Stream.concat(writers.stream(), Stream.of(code.schema()))
                        .distinct()
                        .toList(),
                Optional.of(code.build()));
    }

    /** Why some code must not be given keys that others have had, if it must not. */
    public Optional<String> obstacleTo(Code code) {
        boolean isChanged =
                latestBuild.filter(build -> !build.equals(code.build())).isPresent();
        return Compatibility.ofState(code.schema(), writers)
                .or(() -> isChanged ? EarlierRelease.obstacleToChanged(code.schema(), writers) : Optional.empty());
    }
}
