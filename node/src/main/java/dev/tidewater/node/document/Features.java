package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.FeatureStatus;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.wire.FeatureLevels;
import java.util.List;
import java.util.Optional;

/** The job's feature level, and the levels that each node supports; {@link FeatureStatus} explains the fields. */
public record Features(int level, Optional<String> waiting, List<Node> controllers, List<Node> workers) {
    /**
     * @param name a controller's address, or a worker's id
     * @param supported empty if it does not answer
     * @param pin a controller's {@code --feature-level}
     */
    public record Node(String name, Optional<FeatureLevels> supported, Optional<Integer> pin) {}

    static Optional<Features> of(JobStatus job) {
        return job.features()
                .map(features -> new Features(
                        features.level(),
                        features.waiting(),
                        features.controllers().stream().map(Features::nodeOf).toList(),
                        job.workers().stream().map(Features::nodeOf).toList()));
    }

    private static Node nodeOf(FeatureStatus.Controller controller) {
        return new Node(
                controller.address().text(),
                controller.levels().map(ControllerLevels::supported),
                controller.levels().flatMap(ControllerLevels::pin));
    }

    private static Node nodeOf(JobStatus.Worker worker) {
        return new Node(worker.info().id(), Optional.of(worker.info().featureLevels()), Optional.empty());
    }
}
