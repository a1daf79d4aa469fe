package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.node.host.NodeConfig;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import dev.tidewater.node.setup.Jobs;
import dev.tidewater.node.setup.Overrides;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that workers and controllers share. */
final class NodeOptions {
    static final String STORE = "For snapshots: a directory, or s3://BUCKET/PREFIX[?endpoint=URL&region=R].";
    static final String SET = "Changes a setting, as in commit-interval=20ms or cache-bytes=1GiB.";

    @Mixin
    private JobOptions job;

    @Option(names = "--bootstrap", required = true, split = ",", paramLabel = "HOST:PORT", description = "Kafka.")
    private List<Endpoint> bootstrap;

    @Option(
            names = "--controllers",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Where each of the job's controllers listens.")
    private List<Endpoint> controllers;

    @Option(names = "--store", required = true, paramLabel = "LOCATION", description = STORE)
    private String store;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "How others reach this node. Default: as --listen.")
    private @Nullable String advertise;

    @Option(names = "--http", paramLabel = "HOST:PORT", description = "For the API. Default: a free port on loopback.")
    private Endpoint http = new Endpoint(Endpoint.LOOPBACK, 0);

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = SET)
    private List<String> assignments = List.of();

    @Mixin
    private SecurityOptions security;

    NodeConfig toConfig(Endpoint listen) {
        if (advertise == null && listen.resolve().getAddress().isAnyLocalAddress()) {
            throw new ProblemException("others cannot reach this node at " + listen.host() + "; add --advertise HOST");
        }
        String cacheFromHeap = "cache-bytes=" + Runtime.getRuntime().maxMemory() / 4;
        Settings settings = Overrides.apply(
                Settings.DEFAULTS,
                Stream.concat(Stream.of(cacheFromHeap), assignments.stream()).toList());
        String host = advertise != null ? advertise : listen.host();
        return new NodeConfig(
                Jobs.load(job.toChoice(), Path.of("")),
                settings,
                bootstrap,
                controllers,
                store,
                listen,
                http,
                host,
                security.toProtection(host));
    }
}
