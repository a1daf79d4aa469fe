package dev.tidewater.node.cli;

import dev.tidewater.node.local.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Stops a local cluster and keeps its data.")
final class DownCommand implements Runnable {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    private Path directory;

    @Override
    public void run() {
        int stopped = new LocalCluster(directory).down();
        System.out.println(
                stopped == 0
                        ? "The cluster was not running."
                        : "Stopped the cluster. Its data stays in " + directory + ".");
    }
}
