package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.schema.SchemaSelector;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The body of {@code POST /v1/reject-schema}. It has exactly one of {@code ids}, {@code allExcept} and {@code lift}.
 *
 * @param keys whether the ids are those of the records' keys, and not of their values
 * @param ids as the status gives them, with commas between several
 * @param allExcept the same, for the only ids that are not rejected
 * @param lift whether to end all the stage's verdicts
 */
public record RejectSchema(
        String stage,
        Optional<Boolean> keys,
        Optional<String> ids,
        Optional<String> allExcept,
        Optional<Boolean> lift,
        Optional<Boolean> confirm)
        implements RemedyRequest {
    public static final String PATH = "/v1/reject-schema";

    @Override
    public Remedy toRemedy() {
        if (Stream.of(ids.isPresent(), allExcept.isPresent(), lift.orElse(false))
                        .filter(given -> given)
                        .count()
                != 1) {
            throw new IllegalArgumentException(
                    "give exactly one of: the ids to reject, the only ids not to reject, and lift");
        }
        return ids.or(() -> allExcept)
                .map(named -> Stream.of(named.split(",", -1)).map(String::strip).toList())
                .<Remedy>map(named -> new Remedy.RejectSchema(
                        stage, SchemaSelector.of(keys.orElse(false), named, allExcept.isPresent())))
                .orElseGet(() -> new Remedy.LiftVerdicts(stage));
    }
}
