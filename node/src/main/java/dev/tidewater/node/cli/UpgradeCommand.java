package dev.tidewater.node.cli;

import dev.tidewater.node.document.Done;
import dev.tidewater.node.document.UpgradePreview;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Inheritance;
import dev.tidewater.node.setup.JobChoice;
import dev.tidewater.node.setup.StageOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        description = {
            "Gives a local cluster's job new code or parameters, without stopping it.",
            "Workers are replaced one after another. If the stages change, they are replaced together, and the job pauses briefly.",
            "Code that cannot read the state is refused, and nothing changes."
        })
final class UpgradeCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    private Path directory;

    @Mixin
    private CodeOptions code;

    // Shows what an upgrade would do. Off by default, since the command is there to do it. Turn it on before one that
    // changes the stages. See journal/decisions/changing-the-graph.md.
    @Option(names = "--dry-run", description = "Shows what is kept, new and dropped, and changes nothing.")
    private boolean dryRun;

    // Off by default. The same option in JobOptions says what it gains, why it is off and when to turn it on. See
    // journal/decisions/changing-the-graph.md.
    @Option(names = "--drop", paramLabel = "STAGE", description = JobOptions.DROP)
    private List<String> drops = List.of();

    @Option(names = "--start", paramLabel = "[TOPIC=]WHERE", description = JobOptions.START)
    private List<String> starts = List.of();

    // Off by default. The same option in JobOptions says what it gains, why it is off and when to turn it on. See
    // journal/bugs/bug-K9-renamed-field.md.
    @Option(names = "--abandon-state", paramLabel = "NAME", description = JobOptions.ABANDON_STATE)
    private List<String> abandoned = List.of();

    // Off by default. The same option in JobOptions says what it gains, why it is off and when to turn it on. See
    // journal/bugs/bug-U1-sound-keys-refused.md.
    @Option(names = "--skip-trial", paramLabel = "NAME", description = JobOptions.SKIP_TRIAL)
    private List<String> untried = List.of();

    // Off by default. The same option in JobOptions says what it gains, why it is off and when to turn it on. See
    // journal/bugs/bug-U4-code-that-described-no-fields.md.
    @Option(names = "--same-fields", paramLabel = "NAME", description = JobOptions.SAME_FIELDS)
    private List<String> sameFields = List.of();

    // Saves the time and the space of a savepoint. Off by default, since that is the only way back from a new format.
    // Turn it on when you have just taken one yourself. The saving was not measured. See
    // journal/bugs/bug-K36-one-way-upgrades.md.
    @Option(names = "--no-savepoint", description = "Takes none before an upgrade that the old code could not follow.")
    private boolean noSavepoint;

    @Mixin
    private KeyBytesOption keyBytes;

    @Mixin
    private Output output;

    @Override
    public void run() {
        long startNanos = System.nanoTime();
        JobChoice choice = code.toChoice(
                Optional.empty(),
                keyBytes.addTo(new Inheritance(
                        Optional.empty(),
                        false,
                        Optional.empty(),
                        false,
                        Optional.empty(),
                        Optional.empty(),
                        abandoned,
                        List.of(),
                        Optional.empty(),
                        Optional.of(untried),
                        Optional.of(sameFields),
                        Optional.empty(),
                        StageOptions.of(0, drops, starts).ifAny())));
        if (dryRun) {
            UpgradePreview preview = new LocalCluster(directory).previewUpgrade(choice);
            output.print(preview, () -> preview.describe() + "Nothing has changed.\n");
            preview.refusal().ifPresent(why -> {
                throw new ProblemException("the upgrade would be refused: " + why);
            });
            return;
        }
        new LocalCluster(directory).upgrade(choice, !noSavepoint, output.remarks()::println);
        long millis = (System.nanoTime() - startNanos) / 1_000_000;
        output.print(
                new Done.Upgraded(millis), () -> String.format(Locale.ROOT, "Upgraded in %.1f s.%n", millis / 1e3));
    }
}
