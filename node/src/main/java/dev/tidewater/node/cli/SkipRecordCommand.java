package dev.tidewater.node.cli;

import dev.tidewater.node.document.SkipRecord;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        description = {
            "Skips the one record or timer that blocks a range, and keeps all state.",
            "'status' gives the options that name it."
        })
final class SkipRecordCommand implements Callable<Integer> {
    @Option(names = "--stage", required = true, paramLabel = "STAGE", description = "The stage that is blocked.")
    private String stage;

    @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "The topic that it reads.")
    private String topic;

    @Option(names = "--partition", required = true, paramLabel = "N", description = "The topic's partition.")
    private int partition;

    @Option(names = "--offset", paramLabel = "N", description = "The record's offset.")
    private @Nullable Long offset;

    @Option(names = "--timer", paramLabel = "ID", description = "A timer, in place of an offset.")
    private @Nullable String timer;

    @Option(
            names = "--dead-letter",
            description = "Sends it to the stage's dead-letter topic. Otherwise it is dropped.")
    private boolean deadLetter;

    @Option(names = "--force", description = "Even if no worker reports it, as when it kills each one that runs it.")
    private boolean force;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        SkipRecord request = new SkipRecord(
                stage,
                topic,
                partition,
                Optional.ofNullable(offset),
                Optional.ofNullable(timer),
                Optional.of(deadLetter),
                Optional.of(force),
                confirmation.given());
        return confirmation.send(target, SkipRecord.PATH, request);
    }
}
