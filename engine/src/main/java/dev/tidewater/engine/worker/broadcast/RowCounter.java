package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.storage.checkpoint.BroadcastPast.Prefix;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one version of a partition, in a form that workers can compare. A count alone would not do: if compaction takes a row,
 * an older one whose key has other bytes may stand in for it.
 */
record RowCounter(int rows, long offsetSum) {
    static final RowCounter NONE = new RowCounter(0, 0);

    /** @param records the last of each key */
    static RowCounter of(Stream<? extends Row<?, ?>> records) {
        LongSummaryStatistics offsets =
                records.filter(RowCounter::counts).mapToLong(row -> row.offset).summaryStatistics();
        return new RowCounter((int) offsets.getCount(), offsets.getSum());
    }

    static boolean counts(@Nullable Row<?, ?> row) {
        return row != null && !row.isTombstone();
    }

    RowCounter plus(@Nullable Row<?, ?> row) {
        return with(row, 1);
    }

    RowCounter minus(@Nullable Row<?, ?> row) {
        return with(row, -1);
    }

    Prefix before(long offset) {
        return new Prefix(offset, rows, offsetSum);
    }

    boolean agreesWith(Prefix recorded) {
        return rows == recorded.rows() && (recorded.offsetSum() == 0 || offsetSum == recorded.offsetSum());
    }

    private RowCounter with(@Nullable Row<?, ?> row, int sign) {
        return row != null && counts(row) ? new RowCounter(rows + sign, offsetSum + sign * row.offset) : this;
    }
}
