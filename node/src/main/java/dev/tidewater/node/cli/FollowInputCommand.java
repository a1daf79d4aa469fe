package dev.tidewater.node.cli;

import dev.tidewater.node.document.FollowInput;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        description = {
            "Goes on with an input that has gained partitions, and keeps all state.",
            "It is needed only if the job cannot be sure of each key's order."
        })
final class FollowInputCommand extends InputCommand {
    @Option(
            names = "--partition-counts",
            split = ",",
            paramLabel = "N",
            description =
                    "Each number of partitions that the topic has had since, as in 50,60, or the one that it is about to get. Default: those that workers have seen.")
    private @Nullable List<Integer> counts;

    // Saves two requests in each round and a round of latency. Off by default, since only an operator can know that no
    // producer is left with an older number. Turn it on once that is so. See journal/decisions/cost-after-a-growth.md.
    @Option(
            names = "--all-producers-use",
            paramLabel = "N",
            description =
                    "Says that every producer has learnt the topic's present number, and all that it sent before is acknowledged. Events then no longer wait for their keys' old partitions.")
    private @Nullable Integer usedByAll;

    @Override
    public Integer call() {
        return confirmation.send(
                target,
                FollowInput.PATH,
                new FollowInput(
                        stage(), Optional.ofNullable(counts), Optional.ofNullable(usedByAll), confirmation.given()));
    }
}
