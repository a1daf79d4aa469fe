package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.port.TopicId;
import java.util.Optional;

/** Keeps a worker from showing a table whose topic has been created again, while it can see that the topic has yet to be filled. */
final class Refill {
    private Optional<TopicId> shownTopic = Optional.empty();
    private int shownRows;
    private int mostRowsSince;

    /** Is asked at each confirmed end. Unless it objects, the table is shown; if it does, it is asked again some seconds later. */
    Optional<String> objectionTo(TopicId topic, boolean hasRecords, int rows) {
        if (!shownTopic.equals(Optional.of(topic)) && rows < shownRows && (!hasRecords || rows > mostRowsSince)) {
            mostRowsSince = rows;
            return Optional.of(
                    ("its topic has been created again, and has %d rows where it had %d. The stages go on when it has as"
                                    + " many, or has records and has stopped growing. If it is to stay empty, send it any tombstone")
                            .formatted(rows, shownRows));
        }
        shownTopic = Optional.of(topic);
        shownRows = rows;
        mostRowsSince = 0;
        return Optional.empty();
    }
}
