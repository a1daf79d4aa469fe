package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import java.util.List;
import java.util.Optional;

/**
 * The body of {@code POST /v1/follow-input}.
 *
 * @param stage may be left out if the job has only one
 * @param partitionCounts each number of partitions that the topic has had since the job's, in order; by default those that workers have seen
 * @param allProducersUse the topic's present number of partitions, to say that no producer goes by an earlier one
 */
public record FollowInput(
        Optional<String> stage,
        Optional<List<Integer>> partitionCounts,
        Optional<Integer> allProducersUse,
        Optional<Boolean> confirm)
        implements RemedyRequest {
    public static final String PATH = "/v1/follow-input";

    @Override
    public Remedy toRemedy() {
        return new Remedy.FollowInput(stage.orElse(""), partitionCounts.orElse(List.of()), allProducersUse);
    }
}
