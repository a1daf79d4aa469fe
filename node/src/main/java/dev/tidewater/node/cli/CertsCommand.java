package dev.tidewater.node.cli;

import dev.tidewater.node.document.Done;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.DevelopmentSecrets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        sortOptions = false,
        description = {
            "Makes certificates and tokens for development.",
            "Give the directory to every node, or to 'up', as --secrets."
        })
final class CertsCommand implements Runnable {
    @Parameters(paramLabel = "DIR", description = "Where to write them.")
    private Path directory;

    @Option(
            names = "--host",
            split = ",",
            paramLabel = "HOST",
            description = "A name or address by which people will call the API. Loopback's are always there.")
    private List<String> hosts = List.of();

    @Option(names = "--name", paramLabel = "NAME", description = "Nodes are NAME.tidewater.internal. Default: dev.")
    private String name = "dev";

    @Option(names = "--days", paramLabel = "N", description = "How long they last. Default: 365.")
    private int days = 365;

    @Mixin
    private Output output;

    @Override
    public void run() {
        if (!name.matches("[a-z0-9]([a-z0-9-]{0,40}[a-z0-9])?")) {
            throw new ProblemException("--name " + name + ": use up to 42 small letters, digits and hyphens");
        }
        for (String host : hosts) {
            if (!host.matches("(\\*\\.)?[A-Za-z0-9.-]+|[0-9a-fA-F.]*(:[0-9a-fA-F.]*){2,}")) {
                throw new ProblemException("--host " + host + ": give a name or an address, without a port");
            }
        }
        if (days < 1) {
            throw new ProblemException("--days must be at least 1, not " + days);
        }
        DevelopmentSecrets.write(directory, name, hosts, Instant.now().plus(Duration.ofDays(days)))
                .check();
        output.print(new Done.Certified(directory.toString()), () -> """
                Wrote secrets to %s. Give nodes and commands --secrets %<s.
                A node needs every file. A person needs only ca.crt, and read.token or operate.token.
                """.formatted(directory));
    }
}
