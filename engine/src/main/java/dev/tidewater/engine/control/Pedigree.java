package dev.tidewater.engine.control;

import dev.tidewater.engine.savepoint.SavepointId;
import dev.tidewater.engine.schema.Code;
import dev.tidewater.engine.schema.Compatibility;
import dev.tidewater.engine.schema.JobSchema;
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
public record Pedigree(Optional<SavepointId> origin, List<JobSchema> writers, Optional<String> latestBuild) {
    static final Pedigree NONE = new Pedigree(Optional.empty(), List.of(), Optional.empty());

    Pedigree with(Code code) {
        return new Pedigree(
                origin,
                Stream.concat(writers.stream(), Stream.of(code.schema()))
                        .distinct()
                        .toList(),
                Optional.of(code.build()));
    }

    /** Why some code must not be given keys that others have had, if it must not. */
    Optional<String> obstacleTo(Code code) {
        return Compatibility.ofState(code.schema(), writers);
    }
}
