package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Job;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * What a worker runs.
 *
 * @param build differs whenever the code might, as a hash of its jar does
 * @param outputs the topics that it writes
 */
public record Code(
        @Field(1) String build,
        @Field(2) JobSchema schema,
        @Field(3) List<String> outputs) {
    /** @param names see {@link JobSchema#sameFields} */
    public Code withSameFields(List<String> names) {
        return new Code(build, schema.withSameFields(names), outputs);
    }

    /** @param abandoned the names of state that earlier code declared, and that an operator has said may be left unread */
    public static Code of(Job job, String build, List<String> abandoned) {
        return new Code(build, JobSchema.of(job, abandoned).withPrints(CodecPrint.allIn(job)), job.outputTopics());
    }
}
