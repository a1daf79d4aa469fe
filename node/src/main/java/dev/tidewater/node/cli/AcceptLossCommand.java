package dev.tidewater.node.cli;

import dev.tidewater.node.document.AcceptLoss;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(description = "Goes on after an output or a journal has lost its newest records.")
final class AcceptLossCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        return confirmation.send(target, AcceptLoss.PATH, new AcceptLoss(confirmation.given()));
    }
}
