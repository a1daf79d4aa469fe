package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;
import java.time.Instant;
import java.util.Optional;

/**
 * A time in which no node watched a topic, and whose records the job has since put in order by their timestamps. Its ends are times of day.
 *
 * @param fromMillis empty if nobody had watched before
 */
public record Gap(
        @Field(1) String topic,
        @Field(2) Optional<Long> fromMillis,
        @Field(3) long untilMillis) {
    public boolean overlaps(Gap other) {
        return fromMillis.orElse(Long.MIN_VALUE) <= other.untilMillis
                && other.fromMillis.orElse(Long.MIN_VALUE) <= untilMillis;
    }

    /** Of two gaps in one topic, both together if they overlap, and otherwise the later. */
    public Gap orLater(Gap other) {
        if (!overlaps(other)) {
            return other.untilMillis > untilMillis ? other : this;
        }
        Optional<Long> from = fromMillis.flatMap(own -> other.fromMillis.map(others -> Math.min(own, others)));
        return new Gap(topic, from, Math.max(untilMillis, other.untilMillis));
    }

    public String describe() {
        return "no node watched topic %s %suntil %s, so timestamps decide the rows that records of that time get"
                .formatted(
                        topic,
                        fromMillis
                                .map(from -> "from " + Instant.ofEpochMilli(from) + " ")
                                .orElse(""),
                        Instant.ofEpochMilli(untilMillis));
    }
}
