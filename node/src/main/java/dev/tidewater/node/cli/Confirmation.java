package dev.tidewater.node.cli;

import dev.tidewater.node.document.RemedyRequest;
import dev.tidewater.node.document.RemedyResult;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands for remedies share: without {@code --yes} they say what they would give up, and change nothing. */
final class Confirmation {
    // Carries a remedy out. Off by default, so that the operator first reads what it gives up. Turn it on after
    // reading that. No gain was measured. See journal/decisions/remedies.md.
    @Option(names = "--yes", description = "Carries it out. Without this, it only says what would be given up.")
    private boolean yes;

    @Mixin
    private Output output;

    /** For the request's {@code confirm}. */
    Optional<Boolean> given() {
        return Optional.of(yes);
    }

    /** Returns the exit code. */
    <T extends Record & RemedyRequest> int send(Target target, String path, T request) {
        try {
            request.toRemedy();
        } catch (IllegalArgumentException e) {
            throw Exit.MISUSED.because(String.valueOf(e.getMessage()));
        }
        RemedyResult result = target.job().remedy(path, request);
        String ending = result.applied() ? "Done." : "Nothing has been changed. To go ahead, run it again with --yes.";
        output.print(result, () -> result.consequence() + "\n" + ending + "\n");
        return (result.applied() ? Exit.DONE : Exit.UNCONFIRMED).code();
    }
}
