package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import java.util.List;
import java.util.Optional;

/** Keeps a worker from showing a table whose topic has been created again, until that has been filled. */
final class Refill {
    /** A table that gains no more between two checks, several times over, is taken to be in ordinary use. */
    private static final int MAX_ROWS_OF_SLOW_GAIN = 100;

    private static final int SLOW_GAINS_AWAITED = 3;

    private Optional<TopicId> shownTopic = Optional.empty();

    /** A worker that has just started shows whichever topic it finds, until a range brings the job's own record. */
    private boolean isProvisional = true;

    private int shownRows;

    private Optional<TopicId> fillingTopic = Optional.empty();
    private int checkedRows;
    private int slowGains;
    private long idleTombstonesOfFilling;

    /**
     * Is asked at each confirmed end. Unless it objects, the table is shown; if it does, it is asked again some seconds later.
     *
     * @param recorded by the ranges that have begun since the table was last shown
     * @param endsWithTombstone whether a tombstone follows the last new row
     * @param idleTombstones how many tombstones have deleted nothing
     */
    Optional<String> objectionTo(
            TopicId topic,
            List<BroadcastPast.Table> recorded,
            int rows,
            boolean endsWithTombstone,
            long idleTombstones) {
        for (BroadcastPast.Table table : recorded) {
            if (isProvisional || table.topicId().equals(topic)) {
                isProvisional = false;
                shownTopic = Optional.of(table.topicId());
                shownRows = 0;
            }
            if (shownTopic.equals(Optional.of(table.topicId()))) {
                shownRows = Math.max(shownRows, table.latest().rows());
            }
        }
        if (shownRows > 0 && !shownTopic.equals(Optional.of(topic))) {
            boolean hasGrown = noteSize(topic, rows, idleTombstones);
            boolean isInUse = slowGains > SLOW_GAINS_AWAITED;
            boolean isDeclaredWhole = endsWithTombstone || (isInUse && idleTombstones > idleTombstonesOfFilling);
            if ((hasGrown && !isInUse) || (rows < shownRows && !isDeclaredWhole)) {
                return Optional.of(
                        ("its topic has been created again, and has %d rows where it had %d. The stages go on when it has as"
                                        + " many and has stopped growing, or grows slowly. If it is whole with fewer, send it a tombstone for a key that it lacks")
                                .formatted(rows, shownRows));
            }
            isProvisional = false;
        }
        shownTopic = Optional.of(topic);
        shownRows = rows;
        fillingTopic = Optional.empty();
        return Optional.empty();
    }

    /** Returns whether the table has grown since the last check. */
    private boolean noteSize(TopicId topic, int rows, long idleTombstones) {
        boolean isFirst = !fillingTopic.equals(Optional.of(topic));
        int gain = isFirst ? rows : rows - checkedRows;
        if (isFirst || gain > MAX_ROWS_OF_SLOW_GAIN) {
            slowGains = 0;
            idleTombstonesOfFilling = idleTombstones;
        } else if (gain > 0) {
            slowGains++;
        }
        fillingTopic = Optional.of(topic);
        checkedRows = rows;
        return gain > 0;
    }
}
