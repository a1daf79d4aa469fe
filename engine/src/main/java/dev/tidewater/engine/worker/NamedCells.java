package dev.tidewater.engine.worker;

import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.worker.call.JobCall;
import java.util.Optional;

/** What reads by name and scans may show of a state. */
final class NamedCells {
    private NamedCells() {}

    static Optional<String> objectionTo(JobCall<?, ?> call, Selection cells) {
        boolean isUnreadable = call.stage().states().stream()
                .filter(spec -> spec.name().equals(cells.state()))
                .anyMatch(spec ->
                        !cells.reader().canRead(JobSchema.formatsOf(spec).written()));
        return isUnreadable
                ? Optional.of("this node's code is too old to decode that state; ask a newer one")
                : call.objectionToUsing(cells.state());
    }

    /** How the state expires, if it does. */
    static Optional<StoredExpiry> expiryOf(Stage<?, ?> stage, Selection cells) {
        return StoredExpiry.of(stage).values().stream()
                .filter(expiry -> expiry.isStoredAs(cells.state()))
                .findFirst();
    }

    /** For a value of a state that expires. It is thread-safe. */
    static boolean outlives(long millis, byte[] bytes, int start, int length) {
        return StoredExpiry.unstamp(bytes, start, length).endMillis() > millis;
    }
}
