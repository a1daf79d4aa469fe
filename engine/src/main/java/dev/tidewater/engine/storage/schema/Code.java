package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Job;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * What a worker runs.
 *
 * @param build differs whenever the code might, as a hash of its jar does
 * @param outputs the topics that it writes
 * @param examples those of its codecs
 * @param withoutExamples where it has a hand-written codec that gives none
 * @param graphVersion what an operator has called its graph, or 0. One above the job's asks for a change to that graph
 * @param lineage empty if it is from an earlier release
 * @param lookups empty if it is from an earlier release, or if a leader of one has logged it
 */
public record Code(
        @Field(1) String build,
        @Field(2) JobSchema schema,
        @Field(3) List<String> outputs,
        @Field(240) List<CodecExample> examples,
        @Field(241) List<CodecPrint.Place> withoutExamples,
        @Field(value = 420, optional = true) int graphVersion,
        @Field(410) Optional<Lineage> lineage,
        @Field(1502) Optional<Lookups> lookups) {
    public Code(String build, JobSchema schema, List<String> outputs) {
        this(build, schema, outputs, List.of(), List.of(), 0, Optional.empty(), Optional.empty());
    }

    /** That of a job whose build has no name. */
    public static Code unnamed(Job job) {
        return new Code(
                "",
                JobSchema.of(job, List.of()),
                job.outputTopics(),
                List.of(),
                List.of(),
                0,
                Optional.empty(),
                Optional.of(Lookups.of(job)));
    }

    public Code withGraphVersion(int version) {
        return new Code(build, schema, outputs, examples, withoutExamples, version, lineage, lookups);
    }

    /** @param names see {@link JobSchema#sameFields} */
    public Code withSameFields(List<String> names) {
        return new Code(
                build,
                schema.withSameFields(names),
                outputs,
                examples,
                withoutExamples,
                graphVersion,
                lineage,
                lookups);
    }

    /** @param abandoned the names of state that earlier code declared, and that an operator has said may be left unread */
    public static Code of(Job job, String build, List<String> abandoned) {
        return of(job, build, JobSchema.of(job, abandoned).withPrints(CodecPrint.allIn(job)));
    }

    public static Code of(Job job, String build, JobSchema schema) {
        ExampleValues values = new ExampleValues(job);
        return new Code(
                build,
                schema,
                job.outputTopics(),
                values.written(),
                values.lacking(),
                0,
                Optional.of(Lineage.of(job)),
                Optional.of(Lookups.of(job)));
    }
}
