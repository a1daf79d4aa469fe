package dev.tidewater.node.cli;

import dev.tidewater.node.document.AcceptStore;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(description = "Goes on with a store that was emptied or restored from a backup.")
final class AcceptStoreCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private Target target;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        return confirmation.send(target, AcceptStore.PATH, new AcceptStore(confirmation.given()));
    }
}
