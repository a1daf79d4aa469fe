package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Output;
import dev.tidewater.api.RemoteSchemaCodec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.schema.KeySchemaId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps one range from calling the job until its stage's outputs have their schemas' ids. A call that failed for want of one could be
 * caught by the job's own code, and a dry call would end differently on a worker that had the id.
 */
final class OutputSchemas {
    private record Awaited(String topic, RemoteSchemaCodec<?> codec, boolean isOfKeys) {}

    private final List<Awaited> awaited = new ArrayList<>();
    private final List<Report.KeySchema> written = new ArrayList<>();
    private final Supplier<JobTopology> layout;
    private Optional<Problem> problem = Optional.empty();

    OutputSchemas(Stage<?, ?> stage, Supplier<JobTopology> layout) {
        this.layout = layout;
        for (Output<?, ?> output : stage.outputs()) {
            if (!output.isInternal()) {
                add(output.topic(), output.keyCodec(), true);
                add(output.topic(), output.valueCodec(), false);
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

    /** The ids of keys that the control log has yet to hold. Nothing else shows later code which of two equal schemas was published. */
    Stream<Report.KeySchema> unrecorded() {
        return written.stream().filter(key -> !recordedIdsOf(key.topic()).contains(key.id()));
    }

    private List<KeySchemaId> recordedIdsOf(String topic) {
        return layout.get()
                .findOutput(topic)
                .map(JobTopology.Topic::keySchemaIds)
                .orElse(List.of());
    }

    private boolean hasArrived(Awaited one) {
        Optional<String> trouble;
        try {
            String subject = one.codec().outputSubject();
            if (one.isOfKeys()) {
                one.codec()
                        .onPublishedWith(recordedIdsOf(one.topic()).stream()
                                .filter(recorded -> recorded.subject().equals(subject))
                                .map(KeySchemaId::id)
                                .toList());
            }
            one.codec().requireOutputSchema();
            if (one.isOfKeys()) {
                one.codec()
                        .outputSchemaId()
                        .ifPresent(id -> written.add(new Report.KeySchema(one.topic(), new KeySchemaId(subject, id))));
            }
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

    private void add(String topic, Codec<?> codec, boolean isOfKeys) {
        if (codec instanceof RemoteSchemaCodec<?> remote) {
            awaited.add(new Awaited(topic, remote, isOfKeys));
        } else {
            codec.parts().forEach(part -> add(topic, part, isOfKeys));
        }
    }
}
