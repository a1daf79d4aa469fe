package dev.tidewater.node.cli;

import dev.tidewater.node.host.Node;
import dev.tidewater.node.host.NodeConfig;
import dev.tidewater.node.host.WorkerName;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Overrides;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  tidewater worker --config grid.yaml --id w1",
        description = {
            "Runs one worker.",
            "It joins as a spare, and exits with 0 once a plan has released it. SIGTERM asks for such a plan."
        })
final class WorkerCommand implements Callable<Integer> {
    @Option(names = "--id", required = true, paramLabel = "ID", description = "Unique among the job's workers.")
    private String id;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "For its cache, which may be lost.")
    private Path directory;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "For other nodes. Default: a free port on loopback.")
    private Endpoint listen = new Endpoint(Endpoint.LOOPBACK, 0);

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            description = "The machine that it runs on, such as a pod's node. Default: the host that it advertises.")
    private Optional<String> machine = Optional.empty();

    // Spreads the job over zones, and keeps reads of wide internal topics within one. Off by default, since only the
    // operator knows the zones. Turn it on wherever workers run in several. See
    // journal/decisions/the-controllers-thresholds.md.
    @Option(names = "--zone", paramLabel = "NAME", description = "The zone or rack of that machine. Default: none.")
    private Optional<String> zone = Optional.empty();

    @Option(
            names = "--disk-bytes",
            paramLabel = "SIZE",
            description =
                    "The most disk that its files may take, such as 50GiB. Other state is read from the store. Default: all that is free.")
    private Optional<String> diskBytes = Optional.empty();

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description =
                    "For compiling its code before it joins; a spare goes on after that. 0 turns both off. Default: 4.")
    private int warmUpSeconds = 4;

    @Option(
            names = "--drain-timeout",
            paramLabel = "DURATION",
            description = "How long it may take to hand over its ranges after SIGTERM. 0s exits at once. Default: 3m.")
    private Duration drainTimeout = Duration.ofMinutes(3);

    // Lets new code be checked before its topics exist, so that a refused upgrade leaves none behind. Off by default,
    // since a worker then waits for its topics, and checks them, before it joins. Turn it on for the first worker
    // of an upgrade that adds an output, as the upgrade command does. No gain was measured. See
    // journal/bugs/bug-K22-five-defects-for-a-new-user.md.
    @Option(
            names = "--await-outputs",
            description = "Asks to join although some of the job's topics are missing, and waits for its outputs.")
    private boolean awaitOutputs;

    @Mixin
    private NodeOptions node;

    @Override
    public Integer call() throws IOException {
        long budgetBytes = diskBytes.map(WorkerCommand::sizeOf).orElse(Long.MAX_VALUE);
        NodeConfig config = node.toConfig(listen);
        Node.runWorker(
                config,
                new WorkerName(id, machine.orElse(config.advertisedHost()), zone),
                directory.toAbsolutePath().normalize(),
                budgetBytes,
                Duration.ofSeconds(Math.max(0, warmUpSeconds)),
                drainTimeout,
                awaitOutputs);
        return Exit.DONE.code();
    }

    private static long sizeOf(String text) {
        return Overrides.bytes(text)
                .filter(bytes -> bytes > 0)
                .orElseThrow(() -> new ProblemException(
                        "--disk-bytes " + text + ": give a size above zero, such as 512MiB or 50GiB"));
    }
}
