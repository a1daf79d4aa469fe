package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.function.Consumer;

/**
 * The savepoint that a job is to start from. A job that exists already must be one that did, and no longer needs
 * the savepoint to be there.
 *
 * @param schema that of the code which is to run
 * @param build that of the same code, or empty if it is not known
 * @param freshInput whether to read the input from its start, because it is not the log that the savepoint's offsets are of
 * @param sameInput whether an operator vouches that the input is the log that those offsets are of, if the savepoint cannot tell
 * @param skipLostInput whether to move each saved offset that its partition no longer has to the nearest one that it has
 * @param allowRepeats whether to start even if an output may have results that the job will publish again
 * @param skipCheck whether to start without having read the savepoint's runs
 * @param onRefused is told why the job cannot start, after which the controller does nothing more
 */
public record Origin(
        SavepointId savepoint,
        JobSchema schema,
        String build,
        boolean freshInput,
        boolean sameInput,
        boolean skipLostInput,
        boolean allowRepeats,
        boolean skipCheck,
        Consumer<String> onRefused) {
    public Origin(SavepointId savepoint, JobSchema schema, boolean freshInput, Consumer<String> onRefused) {
        this(savepoint, schema, "", freshInput, false, false, false, false, onRefused);
    }

    public Origin allowingRepeats() {
        return new Origin(savepoint, schema, build, freshInput, sameInput, skipLostInput, true, skipCheck, onRefused);
    }

    public Origin unchecked() {
        return new Origin(
                savepoint, schema, build, freshInput, sameInput, skipLostInput, allowRepeats, true, onRefused);
    }

    public Origin onTheSameInput() {
        return new Origin(
                savepoint, schema, build, freshInput, true, skipLostInput, allowRepeats, skipCheck, onRefused);
    }
}
