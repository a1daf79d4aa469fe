package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.Query;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.remote.UnavailableException;
import dev.tidewater.node.state.ScanLines;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  tidewater scan total --dir /tmp/grid | jq -r 'select(.value > 1000) | .key'",
        description = {
            "Prints one state of every key of the running job, as JSON lines.",
            "Each key is read as 'get' would read it. Together they are no snapshot."
        })
final class ScanCommand implements Runnable {
    /** Enough for a failover. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Parameters(paramLabel = "STATE", description = "The name of a value, map or list.")
    private String state;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(names = "--stage", paramLabel = "NAME", description = "Needed only if more than one stage could be meant.")
    private @Nullable String stage;

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only the keys whose bytes begin with this.")
    private @Nullable String prefix;

    @Option(names = "--cursor", paramLabel = "NEXT", description = "Goes on where an earlier scan was cut short.")
    private @Nullable String cursor;

    // Gives what a mend needs. Off by default, since it adds 29 bytes to each value. Turn it on before a mend. See
    // journal/decisions/mends.md.
    @Option(names = "--versions", description = "Adds to each value the version that 'mend' needs.")
    private boolean showsVersions;

    @Override
    public void run() {
        RemoteJob job = target.job();
        try (OutputStream out = TerminalSafeJson.standardOutput()) {
            Optional<String> next = Optional.ofNullable(cursor);
            do {
                next = ScanLines.write(pageAt(job, next), out);
                out.flush();
            } while (next.isPresent());
        } catch (IOException e) {
            throw new ProblemException("the scan was cut short: " + e.getMessage(), e);
        }
    }

    private Query query() {
        return new Query()
                .with("name", state)
                .with("stage", stage)
                .with("prefix", prefix)
                .with("versions", showsVersions)
                .with("limit", Selection.MAX_CELLS);
    }

    private byte[] pageAt(RemoteJob job, Optional<String> position) {
        try {
            return Poll.whileUnavailable(
                    position.isPresent() ? PATIENCE : Duration.ZERO, () -> job.scan(query(), position));
        } catch (UnavailableException e) {
            throw new UnavailableException(e.getMessage()
                    + position.map(at -> "; the scan is incomplete, and goes on with --cursor " + at)
                            .orElse(""));
        }
    }
}
