package dev.tidewater.node.cli;

import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.RemoteJob;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which job an operator command is about. */
final class Target {
    @Option(names = "--dir", paramLabel = "DIR", description = "A local cluster's directory.")
    private @Nullable Path directory;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "The HTTP address of any node, or of several.")
    private List<URI> urls = List.of();

    Optional<LocalCluster> local() {
        return Optional.ofNullable(directory).map(LocalCluster::new);
    }

    RemoteJob job() {
        return local().map(LocalCluster::job)
                .orElseGet(
                        () -> new RemoteJob(urls.stream().map(Target::baseUrl).toList()));
    }

    private static String baseUrl(URI url) {
        if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new ProblemException("--url " + url + " is not like http://HOST:PORT");
        }
        return url.toString().replaceFirst("/+$", "");
    }
}
