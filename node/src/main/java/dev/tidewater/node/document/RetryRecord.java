package dev.tidewater.node.document;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/**
 * The body of {@code POST /v1/retry-record}.
 *
 * @param timer in place of an offset, as the status gives it
 */
public record RetryRecord(
        String stage,
        String topic,
        int partition,
        Optional<Long> offset,
        Optional<String> timer,
        Optional<Boolean> confirm)
        implements RemedyRequest {
    public static final String PATH = "/v1/retry-record";

    @Override
    public Remedy toRemedy() {
        return new Remedy.RetryRecord(SkipRecord.siteOf(stage, new Partition(topic, partition), offset, timer));
    }
}
