package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.spi.RowChange;
import java.util.List;
import java.util.Optional;

/** Lets an operator that keeps only each row's latest value pass over a change which a later one has overtaken on the way. */
final class LatestRows {
    /** Savepoints keep these names. */
    private static final byte[] LEFT = {0};

    private static final byte[] RIGHT = {1};

    private final byte[] name;
    private final Route<?, ?> rows;
    private final boolean areAsSent;

    private LatestRows(byte[] name, Route<?, ?> rows) {
        this.name = name;
        this.rows = rows;
        this.areAsSent = rows.isAsSent();
    }

    /** For an operator's first or only table. */
    static LatestRows left(Route<?, ?> rows) {
        return new LatestRows(LEFT, rows);
    }

    static LatestRows right(Route<?, ?> rows) {
        return new LatestRows(RIGHT, rows);
    }

    /** See {@link Operator#ordersRowsFrom}. */
    List<String> senders() {
        return areAsSent ? rows.senders() : List.of();
    }

    /** Returns false if the call's change is to be left out. */
    boolean admit(Optional<?> row, Context context) {
        RowChange change = areAsSent ? RowChange.of(context, row.isEmpty()).orElse(null) : null;
        if (change == null) {
            return true;
        }
        if (change.isOvertakenBy(name)) {
            return false;
        }
        if (row.isPresent()) {
            change.noteForGood(name);
        } else {
            change.note(name);
        }
        return true;
    }
}
