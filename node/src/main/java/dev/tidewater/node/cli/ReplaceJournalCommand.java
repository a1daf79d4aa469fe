package dev.tidewater.node.cli;

import dev.tidewater.node.document.ReplaceJournal;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Goes on after the journal topic was deleted, with the state that the workers still have.")
final class ReplaceJournalCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private Target target;

    // Keeps the state when a worker was lost together with the journal. Off by default, since the results since its
    // last snapshots come again, and a later stage counts them twice. Turn it on when that worker cannot come back
    // and a savepoint would cost more. No gain was measured. See
    // journal/bugs/bug-K33-lost-journal-and-a-stopped-worker.md.
    @Option(
            names = "--go-back",
            description =
                    "Takes the ranges of workers that are gone back to their last snapshots, which repeats results.")
    private boolean goBack;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        return confirmation.send(
                target, ReplaceJournal.PATH, new ReplaceJournal(Optional.of(goBack), confirmation.given()));
    }
}
