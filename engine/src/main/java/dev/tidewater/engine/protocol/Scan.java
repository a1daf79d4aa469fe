package dev.tidewater.engine.protocol;

import dev.tidewater.engine.storage.cell.CellPosition;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * A walk through one state of all a stage's keys: partition by partition, and in each by hash.
 *
 * @param cells its limit is that of a page, for all its keys together
 * @param keyPrefix only a filter, since keys lie by hash
 */
public record Scan(
        @Field(1) String stage,
        @Field(2) Selection cells,
        @Field(3) byte[] keyPrefix) {
    /** Begins the reason for declining what would be declined again. */
    public static final String REFUSED = "cannot scan: ";

    /** A key's cells, or as many of them as fit, as a read by name would give them. */
    public record Row(@Field(1) byte[] key, @Field(2) ReadAnswer answer) {}

    /** Part of one range. It may have no rows, and only an empty {@code next} means the end. */
    public record Page(List<Row> rows, Optional<Cursor> next) {
        public int cells() {
            int count = 0;
            for (Row row : rows) {
                for (CellReader cell =
                                new CellReader().reset(row.answer().view().orElseThrow());
                        cell.next(); ) {
                    count++;
                }
            }
            return count;
        }
    }

    /**
     * Where a scan goes on. It names no range, so it outlasts every move, split and merge.
     *
     * @param layout names the job and how the stage's keys lie in it, which a position depends on; empty at the start
     */
    public record Cursor(String layout, int partition, CellPosition position) {
        public static final Cursor START = new Cursor("", 0, CellPosition.startOf(0));

        public boolean fits(String stageLayout, int partitions) {
            return (layout.isEmpty() || layout.equals(stageLayout)) && partition < partitions;
        }

        /** @param next empty if this one's partition has ended */
        public Optional<Cursor> advance(String stageLayout, int partitions, Optional<CellPosition> next) {
            return next.map(within -> new Cursor(stageLayout, partition, within))
                    .or(() -> Optional.of(new Cursor(stageLayout, partition + 1, CellPosition.startOf(0))))
                    .filter(cursor -> cursor.partition < partitions);
        }
    }
}
