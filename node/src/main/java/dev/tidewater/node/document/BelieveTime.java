package dev.tidewater.node.document;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/** The body of {@code POST /v1/believe-time}. */
public record BelieveTime(
        String stage, String topic, int partition, long offset, Optional<Boolean> always, Optional<Boolean> confirm)
        implements RemedyRequest {
    public static final String PATH = "/v1/believe-time";

    @Override
    public Remedy toRemedy() {
        CallSite site =
                SkipRecord.siteOf(stage, new Partition(topic, partition), Optional.of(offset), Optional.empty());
        return new Remedy.BelieveTime(site, always.orElse(false));
    }
}
