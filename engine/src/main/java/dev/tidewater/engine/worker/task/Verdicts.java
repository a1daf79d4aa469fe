package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Stage;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.schema.SchemaSelector;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.engine.worker.input.InputFetcher;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the {@link SchemaVerdict}s that a term has heard of mean for the records of one partition. */
final class Verdicts {
    /** The reason on a dead letter. */
    static final String REASON = "an operator rejected its schema";

    private final InputFetcher inputs;
    private final Stage<?, ?> stage;
    private final int stageNumber;
    private final Partition partition;

    /** @param jobPartition as the job numbers them */
    Verdicts(TaskContext taskContext, int jobPartition) {
        JobTopology layout = taskContext.stages().layout();
        this.inputs = taskContext.inputs();
        this.stage = taskContext.stages().of(jobPartition).stage();
        this.stageNumber = layout.stageOf(jobPartition);
        this.partition = layout.locate(jobPartition);
    }

    List<SchemaVerdict> all() {
        return inputs.layout().inputs().get(stageNumber).state().verdicts();
    }

    /** Whether a record is rejected whatever this build makes of it, since other ranges go on without its time. */
    boolean rejectsUnread(Records records, int index) {
        return stage.eventTime() != null
                && !all().isEmpty()
                && covering(records, index).findAny().isPresent();
    }

    /** Whether a record is rejected, now that its call has failed for want of a schema. */
    boolean rejectsUnknown(Records records, int index) {
        return picking(records, index).anyMatch(SchemaVerdict::isStanding);
    }

    /** Whether a bound is being fixed that may fall on either side of a record. */
    boolean isUndecided(Records records, int index) {
        return picking(records, index).anyMatch(verdict -> verdict.phase() != SchemaVerdict.Phase.SETTLED);
    }

    Stream<SchemaVerdict> covering(Records records, int index) {
        return picking(records, index).filter(verdict -> verdict.covers(partition.index(), records.offsets()[index]));
    }

    /** Empty while the codec only waits for its first answer. */
    Optional<Problem> problemOf(UnknownSchemaException unknown, Records records, int index) {
        CallSite site = siteOf(records.offsets()[index]);
        return unknown.isPending()
                ? pendingAt(site, unknown)
                : Optional.of(unknownSchema(unknown, site, records, index));
    }

    static Optional<Problem> pendingAt(CallSite site, UnknownSchemaException pending) {
        return pending.reason()
                .map(why -> InputProblem.SCHEMA_PENDING.of(
                        site.partition(), "waiting at " + site + " for a schema: " + why));
    }

    private Problem unknownSchema(UnknownSchemaException unknown, CallSite site, Records records, int index) {
        String id = SchemaSelector.idOf(unknown.header());
        // No verdict picks a record whose schema is named further in.
        String remedy = Stream.of(false, true)
                .filter(ofKeys ->
                        SchemaSelector.ofHeader(ofKeys, unknown.header()).picks(records, index))
                .map(ofKeys -> "tidewater reject-schema --stage %s%s --id %s"
                        .formatted(stage.name(), ofKeys ? " --keys" : "", id))
                .findFirst()
                .orElse(site.skipCommand() + " --force");
        List<String> known =
                unknown.knownHeaders().stream().map(SchemaSelector::idOf).toList();
        String why = unknown.reason().orElse("The job reads only " + known + ". Upgrade it with that id");
        return InputProblem.UNKNOWN_SCHEMA
                .of(
                        partition,
                        "waiting at %s, which has the schema id %s. %s. To go on without such records: %s"
                                .formatted(site, id, why, remedy))
                .withRemedy(remedy);
    }

    Problem verdictPending(long offset) {
        return InputProblem.UNKNOWN_SCHEMA.of(
                partition,
                "waiting at " + siteOf(offset)
                        + " while a verdict on its schema begins or ends. That needs an answer from every range of the stage, and a write to the store");
    }

    private CallSite siteOf(long offset) {
        return CallSite.ofRecord(stage.name(), partition, offset);
    }

    private Stream<SchemaVerdict> picking(Records records, int index) {
        return all().stream().filter(verdict -> verdict.selector().picks(records, index));
    }
}
