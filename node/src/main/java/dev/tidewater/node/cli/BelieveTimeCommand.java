package dev.tidewater.node.cli;

import dev.tidewater.node.document.BelieveTime;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        description = {
            "Says that a leap in event time is right, and that the older events after it are late.",
            "'status' gives the options that name the record."
        })
final class BelieveTimeCommand implements Callable<Integer> {
    @Option(names = "--stage", required = true, paramLabel = "STAGE", description = "The stage that asks.")
    private String stage;

    @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "The record's topic.")
    private String topic;

    @Option(names = "--partition", required = true, paramLabel = "N", description = "The record's partition.")
    private int partition;

    @Option(names = "--offset", required = true, paramLabel = "N", description = "The record's offset.")
    private long offset;

    // Keeps a stage from stopping at leaps. Off by default, since one wrong time then makes the rest of a backlog late.
    // Turn it on when senders' clocks are sound and old events often follow new ones. No gain was measured. See
    // journal/decisions/leaps-in-event-time.md.
    @Option(names = "--always", description = "Also believes every other leap in this stage, from now on.")
    private boolean always;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        BelieveTime request =
                new BelieveTime(stage, topic, partition, offset, Optional.of(always), confirmation.given());
        return confirmation.send(target, BelieveTime.PATH, request);
    }
}
