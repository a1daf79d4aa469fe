package dev.tidewater.node.cli;

import dev.tidewater.node.document.RejectSchema;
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
            "Sends the records of a schema that the job does not know to the dead letters.",
            "'status' gives the options that name it."
        })
final class RejectSchemaCommand implements Callable<Integer> {
    @Option(names = "--stage", required = true, paramLabel = "NAME", description = "The stage that waits.")
    private String stage = "";

    @Option(names = "--id", paramLabel = "IDS", description = "The schema ids to reject, with commas between several.")
    private @Nullable String ids;

    // Gets past garbage, whose records each seem to have another id. Off by default, since it also rejects a
    // schema that a sender registers later. Turn it on when status names one id after another. No gain was measured.
    // See journal/decisions/schema-verdicts.md.
    @Option(names = "--all-except", paramLabel = "IDS", description = "Rejects every id but these, as for garbage.")
    private @Nullable String allExcept;

    @Option(names = "--keys", description = "The ids are those of the records' keys, and not of their values.")
    private boolean keys;

    @Option(names = "--lift", description = "Ends all the stage's verdicts, so that unknown ids wait again.")
    private boolean lift;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        RejectSchema request = new RejectSchema(
                stage,
                Optional.of(keys),
                Optional.ofNullable(ids),
                Optional.ofNullable(allExcept),
                Optional.of(lift),
                confirmation.given());
        return confirmation.send(target, RejectSchema.PATH, request);
    }
}
