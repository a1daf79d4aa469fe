package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import java.util.Optional;

/**
 * The body of {@code POST /v1/resume-output}.
 *
 * @param action "resend", "skip" or "adopt-partitions"
 */
public record ResumeOutput(
        String topic, Optional<Integer> partition, String action, Optional<Long> maxRecords, Optional<Boolean> confirm)
        implements RemedyRequest {
    public static final String PATH = "/v1/resume-output";

    @Override
    public Remedy toRemedy() {
        if (action.equals("adopt-partitions")) {
            return new Remedy.AdoptPartitions(topic);
        }
        if (!action.equals("resend") && !action.equals("skip")) {
            throw new IllegalArgumentException("the action must be resend or skip, or else adopt-partitions");
        }
        return new Remedy.ResumeOutput(topic, partition, action.equals("skip"), maxRecords);
    }
}
