package dev.tidewater.node.cli;

import dev.tidewater.node.document.RetryRecord;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        sortOptions = false,
        description = {
            "Runs the job's code again on a record or timer on which it has hung.",
            "'status' gives the options that name it."
        })
final class RetryRecordCommand implements Callable<Integer> {
    @Mixin
    private SiteOptions site;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        RetryRecord request = new RetryRecord(
                site.stage,
                site.topic,
                site.partition,
                Optional.ofNullable(site.offset),
                Optional.ofNullable(site.timer),
                confirmation.given());
        return confirmation.send(target, RetryRecord.PATH, request);
    }
}
