package dev.tidewater.node.cli;

import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        sortOptions = false,
        description = {
            "Prints a key's committed state, as the job's view shows it.",
            "With several keys, --state or --stage, it prints a document with one result for each key."
        })
final class GetCommand implements Runnable {
    @Parameters(
            paramLabel = "KEY",
            arity = "1..*",
            description = "A number in decimal; any other key is sent as UTF-8.")
    private List<String> keys;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(names = "--state", paramLabel = "NAME", description = "Reads this value, map or list instead of the view.")
    private @Nullable String state;

    @Option(names = "--stage", paramLabel = "NAME", description = "Needed only if more than one stage could be meant.")
    private @Nullable String stage;

    @Option(names = "--from", paramLabel = "AT", description = "The first of a map's keys or a list's positions.")
    private @Nullable String from;

    @Option(names = "--until", paramLabel = "AT", description = "The first that is left out.")
    private @Nullable String until;

    @Option(names = "--limit", paramLabel = "N", description = "The most entries for each key. Default: 1000.")
    private @Nullable Integer limit;

    // Answers at once, without confirming that the owner still owns the key. Off by default, since a fenced owner
    // then shows the past. Turn it on where an older answer does no harm. The time that it saves was not measured.
    // See journal/decisions/reads.md.
    @Option(names = "--stale", description = "Accepts a faster answer that may be older than one already seen.")
    private boolean stale;

    // Gives what a mend needs. Off by default, since it adds 29 bytes to each value. Turn it on before a mend. See
    // journal/decisions/mends.md.
    @Option(names = "--versions", description = "Adds to each value the version that 'mend' needs.")
    private boolean showsVersions;

    /** The answer is JSON anyway; with this, so is a failure. */
    @Mixin
    Output output;

    @Override
    public void run() {
        if (state == null && (from != null || until != null || limit != null)) {
            throw new ProblemException("--from, --until and --limit are for a map or a list; name it with --state");
        }
        if (state == null && showsVersions) {
            throw new ProblemException("a view has no version; name the state with --state");
        }
        System.out.writeBytes(
                keys.size() == 1 && state == null && stage == null
                        ? view(keys.getFirst())
                        : TerminalSafeJson.of(results()));
        System.out.println();
    }

    private byte[] view(String key) {
        return target.job()
                .readTyped(key, stale)
                .orElseThrow(() -> Exit.NO_SUCH_KEY.because("the job has no state for the key '" + key + "'"));
    }

    private byte[] results() {
        Query query = new Query();
        keys.forEach(key -> query.with("key", key));
        return target.job()
                .readState(query.with("name", state)
                        .with("stage", stage)
                        .with("from", from)
                        .with("until", until)
                        .with("limit", limit)
                        .with("versions", showsVersions)
                        .with("stale", stale));
    }
}
