package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.VerdictReport;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.engine.time.BoundedLateness.Timestamps;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.call.RunningCall;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps one range with event time from reading past a record on whose time the ranges of its partition could differ, because only
 * some builds know its schema. See {@code verify/model/verdicts.pml}.
 */
final class SchemaGate {
    private final Verdicts verdicts;
    private final Stage<?, ?> stage;
    private final RunningCall running;
    private final int partition;
    private final OutputSchemas outputSchemas;

    private Optional<Problem> problem = Optional.empty();
    private boolean awaitsCodec;

    /** The standing verdicts that cover the record before which it waits, although this build can read that. */
    private List<Long> outgrown = List.of();

    /** @param partition as the job numbers them */
    SchemaGate(TaskContext taskContext, int partition) {
        this.verdicts = new Verdicts(taskContext, partition);
        this.stage = taskContext.stages().of(partition).stage();
        this.running = taskContext.running();
        this.partition = partition;
        this.outputSchemas = new OutputSchemas(stage, taskContext.inputs()::layout);
    }

    /** Forgets why it last waited. */
    void onNextRecord() {
        problem = Optional.empty();
        outgrown = List.of();
        awaitsCodec = false;
    }

    /** Whether the range must wait before any record, since reading its time may take a dry call. */
    boolean awaitsOutputSchemas() {
        awaitsCodec = outputSchemas.areAwaited();
        problem = outputSchemas.problem();
        return awaitsCodec;
    }

    /** Whether it waits only for a codec's first answer. */
    boolean waitsBriefly() {
        return awaitsCodec && problem.isEmpty();
    }

    /** Whether the range must wait before a record until a verdict has begun or ended, or until it knows whether one should end. */
    boolean awaitsVerdict(Records records, int index) {
        if (verdicts.all().isEmpty()) {
            return false;
        }
        outgrown = verdicts.covering(records, index)
                .filter(verdict -> verdict.isStanding() && canRead(records, index))
                .map(SchemaVerdict::id)
                .toList();
        if (verdicts.isUndecided(records, index) || !outgrown.isEmpty()) {
            problem = Optional.of(verdicts.verdictPending(records.offsets()[index]));
        }
        return problem.isPresent() || awaitsCodec;
    }

    boolean withholdsTime(Records records, int index) {
        return verdicts.rejectsUnread(records, index);
    }

    /** The same times, but {@link Timestamps#NOT_YET} for a record of an unknown schema. */
    Timestamps guard(Timestamps times) {
        return (records, index) -> {
            try {
                return times.of(records, index);
            } catch (UnknownSchemaException unknown) {
                awaitCodec(unknown, records, index);
                return Timestamps.NOT_YET;
            }
        };
    }

    Optional<Problem> problem() {
        return problem;
    }

    Stream<VerdictReport> reports(Epoch epoch, Source source, long readOffset) {
        return verdicts.all().stream()
                .filter(verdict -> verdict.phase() == SchemaVerdict.Phase.ASKING || outgrown.contains(verdict.id()))
                .map(verdict -> new VerdictReport(
                        epoch,
                        verdict.id(),
                        verdict.lifted(),
                        readOffset,
                        outgrown.contains(verdict.id()),
                        Optional.of(source).filter(it -> it.generation() > 0)));
    }

    private void awaitCodec(UnknownSchemaException unknown, Records records, int index) {
        awaitsCodec = true;
        problem = verdicts.problemOf(unknown, records, index);
    }

    /** Codecs are the job's code and may hang, so this is watched as the reading of a time is. */
    private boolean canRead(Records records, int index) {
        Timestamps trial = (batch, i) -> decodes(
                                stage.keyCodec(), batch, i, batch.keyStarts()[i], batch.keyLengths()[i])
                        && decodes(stage.valueCodec(), batch, i, batch.valueStarts()[i], batch.valueLengths()[i])
                ? 0
                : WatermarkRule.NONE;
        return running.timeOf(trial, partition, records, index) != WatermarkRule.NONE;
    }

    private boolean decodes(Codec<?> codec, Records records, int index, int start, int length) {
        try {
            if (length >= 0) {
                var _ = codec.decodeInput(records.data(), start, length);
            }
            return true;
        } catch (UnknownSchemaException unknown) {
            if (unknown.isPending()) {
                awaitCodec(unknown, records, index);
            }
            return false;
        } catch (Throwable e) {
            JobFailure.passOnIfFatal(e);
            return false;
        }
    }
}
