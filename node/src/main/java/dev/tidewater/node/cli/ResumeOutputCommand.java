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

    // Unblocks an output and loses nothing. Off by default, since it may repeat records: in one trial it warned of
    // 245 and doubled 166. Turn it on when a duplicate does less harm than a loss. It has no gain to measure. See
    // journal/decisions/outputs-without-evidence.md.
    @Option(names = "--resend", description = "Publishes the records in doubt, which may duplicate them.")
    private boolean resend;

    // Unblocks an output and repeats nothing. Off by default, since it may lose records: in one trial it warned of
    // 168 and lost none. Turn it on when a loss does less harm than a duplicate. It has no gain to measure. See
    // journal/decisions/outputs-without-evidence.md.
    @Option(names = "--skip", description = "Goes on after the records in doubt, which may lose them.")
    private boolean skip;

    // Unblocks an output that has gained partitions. Off by default, since keys then change partitions, and a
    // consumer that is behind could read a key's results out of order. Turn it on once the consumers have caught up.
    // No gain was measured. See journal/bugs/bug-K21-grown-output.md.
    @Option(
            names = "--adopt-partitions",
            description = "Spreads keys over all the partitions of an output that has gained some.")
    private boolean adoptPartitions;

    // Bounds what a resend or a skip may cost. Off by default, since only the operator knows how many records are too
    // many. Turn it on in a script, where nobody reads the warning. No gain was measured. See
    // journal/decisions/switches-that-are-off.md.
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
