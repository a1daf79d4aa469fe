package dev.tidewater.node.cli;

import dev.tidewater.node.kubernetes.PodScaler;
import dev.tidewater.node.kubernetes.WorkerDeployment;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  tidewater scale-pods --deployment metering-worker --url http://metering:8000",
        description = {
            "Keeps a Kubernetes Deployment of workers as large as the job wants.",
            "It removes only pods that hold no state. Each worker's --id must be the name of its pod."
        })
final class ScalePodsCommand implements Callable<Integer> {
    private static final Duration INTERVAL = Duration.ofSeconds(3);

    @Option(names = "--deployment", required = true, paramLabel = "NAME", description = "That of the workers.")
    private String deployment;

    @ArgGroup(multiplicity = "1")
    private Target target;

    @Option(names = "--spares", paramLabel = "N", description = "Pods on top of those that it wants. Default: 1.")
    private int spares = 1;

    @Option(
            names = "--api-server",
            paramLabel = "URL",
            description = "That of Kubernetes. Default: https://kubernetes.default.svc.")
    private URI server = URI.create("https://kubernetes.default.svc");

    @Option(
            names = "--account",
            paramLabel = "DIR",
            description = "Has a service account's token, ca.crt and namespace. Default: the pod's own.")
    private Path account = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");

    @Override
    public Integer call() throws InterruptedException {
        if (spares < 0) {
            throw Exit.MISUSED.because("--spares " + spares + ": give 0 or more");
        }
        if (!"https".equals(server.getScheme()) || server.getHost() == null) {
            throw Exit.MISUSED.because("--api-server " + server + " is not like https://HOST:PORT");
        }
        PodScaler scaler = new PodScaler(
                target.job(),
                new WorkerDeployment(server, account, deployment),
                spares,
                line -> System.out.println(Instant.now() + " " + line));
        while (true) {
            scaler.runRound();
            Thread.sleep(INTERVAL);
        }
    }
}
