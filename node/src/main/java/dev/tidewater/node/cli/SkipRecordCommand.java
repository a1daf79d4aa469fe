package dev.tidewater.node.cli;

import dev.tidewater.node.document.SkipRecord;
import java.util.Optional;
import java.util.concurrent.Callable;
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
    @Mixin
    private SiteOptions site;

    // Keeps a copy of the skipped record. Off by default, since not every stage has a dead-letter topic. Turn it on
    // when yours has one, and the record may be wanted later. No gain was measured. See journal/decisions/remedies.md.
    @Option(
            names = "--dead-letter",
            description = "Sends it to the stage's dead-letter topic. Otherwise it is dropped.")
    private boolean deadLetter;

    // Skips a record that no worker names. Off by default, since a wrong offset would drop a sound record. Turn it on
    // when status cannot name the record and you have found it yourself. No gain was measured. See
    // journal/decisions/remedies.md.
    @Option(names = "--force", description = "Even if no worker reports it, as when it kills each one that runs it.")
    private boolean force;

    // Passes all of a stage's late records with one order. Off by default, since a late record that is no repeat is
    // lost. Turn it on when a remedy has made an earlier stage repeat its results. No gain was measured. See
    // journal/bugs/bug-TO2-repeats-behind-the-watermark.md.
    @Option(
            names = "--all-late",
            description = "Also passes every late record that this stage refuses, of those in its topic by now."
                    + " They go to its dead-letter topic, and are dropped if it has none.")
    private boolean allLate;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        SkipRecord request = new SkipRecord(
                site.stage,
                site.topic,
                site.partition,
                Optional.ofNullable(site.offset),
                Optional.ofNullable(site.timer),
                Optional.of(deadLetter),
                Optional.of(force),
                Optional.of(allLate),
                confirmation.given());
        return confirmation.send(target, SkipRecord.PATH, request);
    }
}
