package dev.tidewater.node.cli;

import dev.tidewater.node.document.Done;
import dev.tidewater.node.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Stops a local cluster and keeps its data.")
final class DownCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    private Path directory;

    @Mixin
    private Output output;

    @Override
    public void run() {
        int stopped = new LocalCluster(directory).down();
        output.print(
                new Done.Stopped(stopped),
                () -> stopped == 0
                        ? "The cluster was not running.\n"
                        : "Stopped the cluster. Its data stays in " + directory + ".\n");
    }
}
