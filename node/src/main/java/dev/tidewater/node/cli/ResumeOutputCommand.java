package dev.tidewater.node.cli;

import dev.tidewater.node.document.ResumeOutput;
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
            "Resends or skips the records that block an output, and keeps all state.",
            "It is for when Kafka can no longer tell whether they were written, or will never take one.",
            "It also lets a job go on whose output has gained partitions."
        })
final class ResumeOutputCommand implements Callable<Integer> {
    @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "The output that is blocked.")
    private String topic;

    @Option(
            names = "--partition",
            paramLabel = "N",
            description = "Only this partition. Otherwise all that are blocked.")
    private @Nullable Integer partition;

    @Option(names = "--resend", description = "Publishes the records in doubt, which may duplicate them.")
    private boolean resend;

    @Option(names = "--skip", description = "Goes on after the records in doubt, which may lose them.")
    private boolean skip;

    @Option(
            names = "--adopt-partitions",
            description = "Spreads keys over all the partitions of an output that has gained some.")
    private boolean adoptPartitions;

    @Option(names = "--max-records", paramLabel = "N", description = "Refuses if more records than this are in doubt.")
    private @Nullable Long maxRecords;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        if (adoptPartitions ? resend || skip : resend == skip) {
            throw Exit.MISUSED.because("choose either --resend or --skip, or else --adopt-partitions");
        }
        if (adoptPartitions && (partition != null || maxRecords != null)) {
            throw Exit.MISUSED.because("--adopt-partitions takes neither --partition nor --max-records");
        }
        String action = skip ? "skip" : "resend";
        ResumeOutput request = new ResumeOutput(
                topic,
                Optional.ofNullable(partition),
                adoptPartitions ? "adopt-partitions" : action,
                Optional.ofNullable(maxRecords),
                confirmation.given());
        return confirmation.send(target, ResumeOutput.PATH, request);
    }
}
