package dev.tidewater.node.cli;

import dev.tidewater.node.document.RaiseFeatureLevel;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Ends an upgrade of Tidewater itself, and with it the way back.")
final class RaiseFeatureLevelCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(
            names = "--to",
            paramLabel = "N",
            description = "Default: the highest level that the leading controller supports.")
    private Optional<Integer> level = Optional.empty();

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        return confirmation.send(target, RaiseFeatureLevel.PATH, new RaiseFeatureLevel(level, confirmation.given()));
    }
}
