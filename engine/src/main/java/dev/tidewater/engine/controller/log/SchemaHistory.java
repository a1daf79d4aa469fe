package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.CodecHistory;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.EarlierRelease;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.KeyFieldChecks;
import dev.tidewater.engine.storage.schema.Lineage;
import dev.tidewater.engine.storage.schema.Trust;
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
 * @param vouchers what operators have said of each build that has been at work, so that a restart need not say it again
 * @param earlierBuild the one that was at work when the job left a release that noted no undeclared state
 * @param lineage that of all the code that has been at work, in any of the job's graphs
 */
public record SchemaHistory(
        @Field(1) Optional<SavepointId> origin,
        @Field(2) List<JobSchema> writers,
        @Field(3) Optional<String> latestBuild,
        @Field(109) List<Voucher> vouchers,
        @Field(110) Optional<String> earlierBuild,
        @Field(240) Optional<CodecHistory> codecs,
        @Field(410) Optional<Lineage> lineage) {
    static final SchemaHistory NONE = new SchemaHistory(Optional.empty(), List.of(), Optional.empty());

    /** @param name see {@link JobSchema#sameFields} */
    public record Voucher(@Field(1) String build, @Field(2) String name) {}

    public SchemaHistory(Optional<SavepointId> origin, List<JobSchema> writers, Optional<String> latestBuild) {
        this(origin, writers, latestBuild, List.of(), Optional.empty(), Optional.empty(), Optional.empty());
    }

    /** @param writers those of the savepoint, as the new job inherits them */
    public static SchemaHistory of(Savepoint savepoint, List<JobSchema> writers) {
        return new SchemaHistory(
                Optional.of(savepoint.id()),
                writers,
                Optional.empty(),
                List.of(),
                Optional.empty(),
                savepoint.codecs(),
                Optional.empty());
    }

    /** @see JobSchema#carriedOverTo */
    public SchemaHistory carriedOverTo(JobSchema heir) {
        return new SchemaHistory(
                origin,
                writers.stream()
                        .map(writer -> writer.carriedOverTo(heir))
                        .distinct()
                        .toList(),
                latestBuild,
                vouchers,
                earlierBuild,
                codecs.map(history -> history.carriedOverTo(heir)),
                lineage);
    }

    public CodecHistory ofCodecs() {
        return codecs.orElse(CodecHistory.NONE);
    }

    public SchemaHistory with(Code code) {
        return new SchemaHistory(
                origin,
                isKnownButForPrints(code)
                        ? writers
                        : Stream.concat(writers.stream(), Stream.of(code.schema()))
                                .distinct()
                                .toList(),
                Optional.of(code.build()),
                Stream.concat(
                                vouchers.stream(),
                                code.schema().sameFields().stream().map(name -> new Voucher(code.build(), name)))
                        .distinct()
                        .toList(),
                buildOfEarlierRelease(),
                Optional.of(ofCodecs().with(code)).filter(next -> !next.equals(CodecHistory.NONE)),
                Optional.of(lineageWith(code)).filter(next -> !next.equals(Lineage.UNKNOWN)));
    }

    public Lineage knownLineage() {
        return lineage.orElse(Lineage.UNKNOWN);
    }

    private Lineage lineageWith(Code code) {
        Lineage own = code.lineage().orElse(Lineage.UNKNOWN);
        return writers.isEmpty() && origin.isEmpty() ? own : knownLineage().and(own);
    }

    /** Why some code must not be given keys that others have had, if it must not. */
    public Optional<String> obstacleTo(Code code) {
        Optional<String> obstacle = Compatibility.ofState(code.schema(), writers);
        return isLatest(code)
                ? obstacle
                : obstacle.or(() -> EarlierRelease.obstacleToChanged(code.schema(), writers))
                        .or(() -> latestBuild.flatMap(_ -> EarlierRelease.obstacleToClocks(code.schema(), writers)))
                        .or(() -> ofCodecs().obstacleToChanged(code, writers));
    }

    /** No code is, just after a start from a savepoint, which does not say what build took it. */
    public boolean isLatest(Code code) {
        return latestBuild.equals(Optional.of(code.build()));
    }

    /** The code with all that operators have said of its build. */
    public Code asVouchedFor(Code code) {
        return code.withSameFields(Stream.concat(code.schema().sameFields().stream(), vouchedFor(code).stream())
                .toList());
    }

    /** Empty if it is the usual. */
    public Optional<Trust> trustIn(Code code) {
        return Optional.of(new Trust(
                        mayLackNotesFor(code), vouchedFor(code), KeyFieldChecks.keptBy(code.schema(), writers)))
                .filter(trust -> !trust.equals(Trust.USUAL));
    }

    /** A codec may hold a constant that differs in each process, and each worker of one build would then add a writer for good. */
    private boolean isKnownButForPrints(Code code) {
        return isLatest(code)
                && writers.stream()
                        .anyMatch(writer -> !writer.prints().isEmpty()
                                && writer.withPrints(code.schema().prints()).equals(code.schema()));
    }

    private List<String> vouchedFor(Code code) {
        return vouchers.stream()
                .filter(voucher -> voucher.build().equals(code.build()))
                .map(Voucher::name)
                .toList();
    }

    /** Whether other code than this may have kept undeclared state without a note. */
    private boolean mayLackNotesFor(Code code) {
        return EarlierRelease.isAmong(writers) && !buildOfEarlierRelease().equals(Optional.of(code.build()));
    }

    private Optional<String> buildOfEarlierRelease() {
        return !writers.isEmpty() && !writers.getLast().namesLostFields() ? latestBuild : earlierBuild;
    }
}
