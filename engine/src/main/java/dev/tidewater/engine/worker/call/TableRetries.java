package dev.tidewater.engine.worker.call;

import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.worker.broadcast.AwaitsRowsException;
import dev.tidewater.engine.worker.broadcast.CallLookups;
import dev.tidewater.engine.worker.join.JoinOrderException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Makes a call again if it may have failed because of the broadcast rows that it saw.
 *
 * <p>A call that fails on the tables of its time would block its range for ever, so it sees the latest, which an operator can mend. A
 * failure that would have passed anyway is told from that by a second try.
 */
final class TableRetries {
    private final CallLookups lookups;
    private final Supplier<Outcome> attempt;
    private final BooleanSupplier hasServiceFailed;
    private final BooleanSupplier isAbandoned;

    /** @param attempt runs the job's code once, from the start */
    TableRetries(
            CallLookups lookups,
            Supplier<Outcome> attempt,
            BooleanSupplier hasServiceFailed,
            BooleanSupplier isAbandoned) {
        this.lookups = lookups;
        this.attempt = attempt;
        this.hasServiceFailed = hasServiceFailed;
        this.isAbandoned = isAbandoned;
    }

    Outcome run() {
        Outcome outcome = attemptWith(false);
        if (!mayFailForItsRows(outcome)) {
            return outcome;
        }
        outcome = attemptWith(true);
        if (outcome instanceof Outcome.Failed || isAbandoned.getAsBoolean()) {
            return outcome;
        }
        outcome = attemptWith(false);
        return mayFailForItsRows(outcome) ? attemptWith(true) : outcome;
    }

    private boolean mayFailForItsRows(Outcome outcome) {
        return outcome instanceof Outcome.Failed(Throwable why)
                && lookups.mayHaveSeenEarlierRows()
                && !isAbandoned.getAsBoolean()
                && !hasServiceFailed.getAsBoolean()
                && !(why instanceof JoinOrderException
                        || why instanceof AwaitsRowsException
                        || why instanceof UnknownSchemaException);
    }

    private Outcome attemptWith(boolean latestRows) {
        lookups.showLatest(latestRows);
        return attempt.get();
    }
}
