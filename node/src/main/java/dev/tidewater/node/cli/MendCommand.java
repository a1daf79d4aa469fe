package dev.tidewater.node.cli;

import dev.tidewater.node.document.Mended;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.Query;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.state.MendOrder;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = {
            "  tidewater get c7 --state total --versions --dir /tmp/grid",
            "  tidewater mend c7 --state total --if-version 9f2c41d07be3a655 --value 0 \\",
            "      --reason 'refund 4711' --dir /tmp/grid"
        },
        description = {
            "Changes one value or map entry of one key, while the job runs.",
            "It is refused if that has changed since it was read. 'get KEY --state :mends' shows the audit records."
        })
final class MendCommand implements Runnable {
    /** Enough for a failover. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private static final class Change {
        @Option(names = "--value", paramLabel = "JSON", description = "The new value, as 'get' shows one.")
        private @Nullable String value;

        @Option(names = "--delete", description = "Deletes the value or the entry.")
        private boolean deletes;
    }

    @Parameters(paramLabel = "KEY", description = "A number in decimal; any other key is sent as UTF-8.")
    private String key;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(names = "--state", required = true, paramLabel = "NAME", description = "A declared value or map.")
    private String state;

    @Option(names = "--stage", paramLabel = "NAME", description = "Needed only if more than one stage could be meant.")
    private @Nullable String stage;

    @Option(names = "--at", paramLabel = "AT", description = "The key of a map's entry.")
    private @Nullable String at;

    @Option(
            names = "--if-version",
            required = true,
            paramLabel = "VERSION",
            description = "As 'get --versions' showed it, or none for what does not exist.")
    private String version;

    @ArgGroup(multiplicity = "1")
    private Change change;

    @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "For the audit record.")
    private String reason;

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The key takes only one change with this id. Default: a random one.")
    private String id = UUID.randomUUID().toString();

    @Mixin
    private Output output;

    @Override
    public void run() {
        RemoteJob job = target.job();
        Query query = new Query()
                .with("key", key)
                .with("name", state)
                .with("stage", stage)
                .with("at", at);
        byte[] order = order();
        try {
            Mended mended = Poll.whileUnavailable(PATIENCE, () -> job.mend(query, order));
            output.print(mended, () -> "mend " + id + (mended.repeated() ? " had been made already\n" : " is made\n"));
        } catch (ProblemException e) {
            throw Exit.after(e) != Exit.UNAVAILABLE
                    ? e
                    : Exit.UNAVAILABLE.because(e.getMessage()
                            + ". The change may still be made. To find out, and to make it just once, run this again with --id "
                            + id);
        }
    }

    private byte[] order() {
        try {
            return MendOrder.write(
                    id, reason, version, Optional.ofNullable(change.value).filter(_ -> !change.deletes));
        } catch (IllegalArgumentException e) {
            throw Exit.MISUSED.because(String.valueOf(e.getMessage()));
        }
    }
}
