package dev.tidewater.node.cli;

import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A remedy for the input of one stage. */
abstract class InputCommand implements Callable<Integer> {
    @Option(names = "--stage", paramLabel = "STAGE", description = "The stage that reads it, if the job has several.")
    private @Nullable String stage;

    @ArgGroup(multiplicity = "1")
    Target target;

    @Mixin
    Confirmation confirmation;

    Optional<String> stage() {
        return Optional.ofNullable(stage);
    }
}
