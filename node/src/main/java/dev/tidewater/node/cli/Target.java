package dev.tidewater.node.cli;

import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.security.Caller;
import dev.tidewater.node.security.Secrets;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** Which job an operator command is about. */
final class Target {
    @Option(names = "--dir", paramLabel = "DIR", description = "A local cluster's directory.")
    private @Nullable Path directory;

    @ArgGroup(exclusive = false)
    private Remote remote = new Remote();

    /** A local cluster knows its own secrets. */
    static final class Remote {
        @Option(
                names = "--url",
                required = true,
                split = ",",
                paramLabel = "URL",
                description = "The HTTP address of any node, or of several.")
        private List<String> urls = List.of();

        @Option(
                names = "--secrets",
                paramLabel = "DIR",
                description = "With --url: holds the job's ca.crt and a token.")
        private @Nullable Path secrets;

        RemoteJob job() {
            Caller caller = secrets == null ? Caller.ANONYMOUS : Caller.with(new Secrets(secrets));
            return new RemoteJob(urls.stream().map(Target::baseUrl).toList(), caller);
        }
    }

    Optional<LocalCluster> local() {
        return Optional.ofNullable(directory).map(LocalCluster::new);
    }

    RemoteJob job() {
        return local().map(LocalCluster::job).orElseGet(() -> remote.job());
    }

    private static String baseUrl(String url) {
        if (!url.matches("https?://.*") || !hasHost(url)) {
            throw Exit.MISUSED.because("--url " + url + " is not like http://HOST:PORT or https://HOST:PORT");
        }
        return url.replaceFirst("/+$", "");
    }

    private static boolean hasHost(String url) {
        try {
            return new URI(url).getHost() != null;
        } catch (URISyntaxException _) {
            return false;
        }
    }
}
