package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import java.util.List;
import java.util.Optional;

/** Keeps a worker from showing a table whose topic has been created again, until that has been filled. */
final class Refill {
    private Optional<TopicId> shownTopic = Optional.empty();

    /** A worker that has just started shows whichever topic it finds, until a range brings the job's own record. */
    private boolean isProvisional = true;

    private int shownRows;
    private int mostRowsSince;

    /**
     * Is asked at each confirmed end. Unless it objects, the table is shown; if it does, it is asked again some seconds later.
     *
     * @param recorded by the ranges that have begun since the table was last shown
     * @param isDeclaredWhole whether a tombstone follows the last new row
     */
    Optional<String> objectionTo(TopicId topic, List<BroadcastPast.Table> recorded, int rows, boolean isDeclaredWhole) {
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
            if (rows > mostRowsSince || (rows < shownRows && !isDeclaredWhole)) {
                mostRowsSince = rows;
                return Optional.of(
                        ("its topic has been created again, and has %d rows where it had %d. The stages go on when it has as"
                                        + " many and has stopped growing. If it is whole with fewer, send it a tombstone for a key that it lacks")
                                .formatted(rows, shownRows));
            }
            isProvisional = false;
        }
        shownTopic = Optional.of(topic);
        shownRows = rows;
        mostRowsSince = 0;
        return Optional.empty();
    }
}
