package dev.tidewater.node.cli;

import dev.tidewater.node.document.WorkerGone;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Says that a failed worker's machine is off, so that its failover need not wait for it.")
final class WorkerGoneCommand implements Callable<Integer> {
    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(names = "--worker", paramLabel = "ID", required = true, description = "The worker's id.")
    private String worker;

    @Mixin
    private Confirmation confirmation;

    @Override
    public Integer call() {
        return confirmation.send(target, WorkerGone.PATH, new WorkerGone(worker, confirmation.given()));
    }
}
