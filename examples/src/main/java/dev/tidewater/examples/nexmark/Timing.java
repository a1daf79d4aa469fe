package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Parameters;
import java.time.Duration;

/**
 * The spans of time in the queries.
 *
 * @param window the size of those of queries 5 and 8
 * @param slide of query 5
 * @param gap of query 11
 */
public record Timing(Duration window, Duration slide, Duration gap, Duration lateness) {
    public static Timing of(Parameters parameters) {
        return new Timing(
                parameters.duration("window", Duration.ofSeconds(10)),
                parameters.duration("slide", Duration.ofSeconds(2)),
                parameters.duration("gap", Duration.ofSeconds(10)),
                parameters.duration("lateness", Duration.ofSeconds(4)));
    }
}
