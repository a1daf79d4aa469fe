package dev.tidewater.node.cli;

import dev.tidewater.node.document.OrderJoin;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        description = {
            "Says which row a join gives an event where timestamps and the order of arrival disagree.",
            "It holds from then on, and may be given before the join asks."
        })
final class OrderJoinCommand implements Callable<Integer> {
    @Option(names = "--stage", required = true, paramLabel = "STAGE", description = "The join's stage.")
    private String stage;

    @Option(
            names = "--by",
            required = true,
            paramLabel = "ORDER",
            description =
                    "'stamps' if senders' timestamps are right, and records may be delivered late. Otherwise 'arrival'. 'default' withdraws the answer.")
    private String by;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        return confirmation.send(target, OrderJoin.PATH, new OrderJoin(stage, by, confirmation.given()));
    }
}
