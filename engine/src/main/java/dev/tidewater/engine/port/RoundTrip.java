package dev.tidewater.engine.port;

import dev.tidewater.engine.wire.Field;

/**
 * How long a broker takes to answer this node at best, or how long it has given no answer, or how long a lost packet has held one up.
 *
 * @param broker its host and port
 */
public record RoundTrip(@Field(1) String broker, @Field(2) long millis) {
    /** Longer than any trip within a region. */
    public static final long SLOW_MILLIS = 100;

    public boolean isSlow() {
        return millis >= SLOW_MILLIS;
    }
}
