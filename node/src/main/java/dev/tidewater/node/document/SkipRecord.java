package dev.tidewater.node.document;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/**
 * The body of {@code POST /v1/skip-record}.
 *
 * @param timer in place of an offset, as the status gives it
 */
public record SkipRecord(
        String stage,
        String topic,
        int partition,
        Optional<Long> offset,
        Optional<String> timer,
        Optional<Boolean> deadLetter,
        Optional<Boolean> force,
        Optional<Boolean> allLate,
        Optional<Boolean> confirm)
        implements RemedyRequest {
    public static final String PATH = "/v1/skip-record";

    @Override
    public Remedy toRemedy() {
        CallSite site = siteOf(stage, new Partition(topic, partition), offset, timer);
        return new Remedy.SkipRecord(site, deadLetter.orElse(false), force.orElse(false), allLate.orElse(false));
    }

    static CallSite siteOf(String stage, Partition partition, Optional<Long> offset, Optional<String> timer) {
        if (offset.isPresent() == timer.isPresent()) {
            throw new IllegalArgumentException("name either an offset or a timer");
        }
        if (offset.orElse(0L) < 0) {
            throw new IllegalArgumentException("an offset cannot be negative");
        }
        if (timer.isPresent() && !timer.get().matches("[0-9a-f]{16}")) {
            throw new IllegalArgumentException("name the timer by its 16 hexadecimal digits, as the status does");
        }
        return new CallSite(stage, partition, offset.orElse(-1L), timer.orElse(""));
    }
}
