package dev.tidewater.api;

import java.util.List;
import java.util.Optional;

/**
 * What Kafka holds of an event besides its key and value. It is the same each time that the event is processed.
 *
 * @param timestampMillis Kafka's, whatever the stage's event time is. It may be {@link EventTime#NO_TIMESTAMP}
 */
public record InputRecord(String topic, int partition, long offset, long timestampMillis, List<Header> headers) {
    public InputRecord {
        headers = List.copyOf(headers);
    }

    /** The last header of this name. */
    public Optional<Header> header(String name) {
        return Header.lastOf(headers, name);
    }
}
