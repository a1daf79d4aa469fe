package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Output;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Keeps one range from calling the job until its stage's outputs have their schemas' ids. A call that failed for want of one could be
 * caught by the job's own code, and a dry call would end differently on a worker that had the id.
 */
final class OutputSchemas {
    private record Awaited(String topic, RemoteSchemaCodec<?> codec) {}

    private final List<Awaited> awaited = new ArrayList<>();
    private Optional<Problem> problem = Optional.empty();

    OutputSchemas(Stage<?, ?> stage) {
        for (Output<?, ?> output : stage.outputs()) {
            if (!output.isInternal()) {
                add(output.topic(), output.keyCodec());
                add(output.topic(), output.valueCodec());
            }
        }
    }

    /** Asks for all that are missing at once. */
    boolean areAwaited() {
        if (awaited.isEmpty()) {
            return false;
        }
        problem = Optional.empty();
        awaited.removeIf(this::hasArrived);
        return !awaited.isEmpty();
    }

    /** Empty while the wait is only that for a first answer. */
    Optional<Problem> problem() {
        return problem;
    }

    private boolean hasArrived(Awaited one) {
        Optional<String> trouble;
        try {
            one.codec().requireOutputSchema();
            return true;
        } catch (UnknownSchemaException e) {
            trouble = e.reason();
        } catch (Throwable e) {
            trouble = Optional.of("its codec threw " + JobFailure.of(e));
        }
        trouble.ifPresent(why -> problem = Optional.of(
                InputProblem.SCHEMA_PENDING.of(one.topic(), "waiting for the id of this output's schema: " + why)));
        return false;
    }

    private void add(String topic, Codec<?> codec) {
        if (codec instanceof RemoteSchemaCodec<?> remote) {
            awaited.add(new Awaited(topic, remote));
        } else {
            codec.parts().forEach(part -> add(topic, part));
        }
    }
}
