package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.node.host.Node;
import dev.tidewater.node.host.NodeConfig;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  tidewater controller --config grid.yaml --schedule 17:00=320,23:00=200 --time-zone Europe/Oslo",
        description = {
            "Runs one controller.",
            "It stands by while another leads. 'tidewater rescale N' starts a new job."
        })
final class ControllerCommand implements Runnable {
    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "For other nodes.")
    private Endpoint listen;

    // Saves creating the topics by hand. Off by default, since a misspelt input would become a new, empty topic. Turn
    // it on where the job's Kafka user may create topics and nobody else does. No gain was measured. See
    // journal/bugs/bug-K22-five-defects-for-a-new-user.md.
    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "Creates missing topics, with this many partitions.")
    private @Nullable Integer partitions;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description =
                    "Of the topics that it creates. With fewer than 3, one lost disk can lose acknowledged events."
                            + " Default: 3, or 1 on a lone 'tidewater broker'.")
    private @Nullable Short replicas;

    @Option(
            names = "--consumer-group",
            paramLabel = "NAME",
            description =
                    "Shows the job's offsets to Kafka's tools, unless it is 'none'. Default: the topic prefix and the job's name.")
    private @Nullable String consumerGroup;

    @Mixin
    private NodeOptions node;

    @Mixin
    private ScalingOptions scaling;

    @Mixin
    private SavepointScheduleOptions savepoints;

    @Mixin
    private FeatureLevelOption featureLevel;

    @Override
    public void run() {
        if (partitions != null && partitions < 1) {
            throw new ProblemException("--partitions must be at least 1, not " + partitions);
        }
        if (replicas != null && replicas < 1) {
            throw new ProblemException("--replicas must be at least 1, not " + replicas);
        }
        if (consumerGroup != null && consumerGroup.isBlank()) {
            throw new ProblemException("--consumer-group must be a name, or 'none'");
        }
        NodeConfig config = node.toConfig(listen);
        String group =
                consumerGroup != null ? consumerGroup : config.loaded().topics().consumerGroup();
        Node.runController(
                config,
                Optional.ofNullable(partitions),
                replicas == null ? OptionalInt.empty() : OptionalInt.of(replicas),
                scaling.toScaling(),
                savepoints.toSchedule(),
                new ControllerLevels(FeatureLevels.OF_THIS_BUILD, featureLevel.pin()),
                Optional.of(group).filter(_ -> !"none".equals(consumerGroup)));
    }
}
