package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * What a worker must know of the job's past before its code uses undeclared state, or takes two keys for one.
 *
 * @param mayLackNotes whether other code may have kept such state without noting its layout
 * @param vouchedFor the names that operators have given to {@code --same-fields} for this build
 * @param keyFieldChecks the stages that wait at a key with an unread field; see {@link KeyFieldChecks}
 */
public record Trust(
        @Field(1) boolean mayLackNotes,
        @Field(2) List<String> vouchedFor,
        @Field(1322) List<String> keyFieldChecks) {
    public static final Trust USUAL = new Trust(false, List.of(), List.of());
}
