package dev.tidewater.verify.suite;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The tests' temporary directory, through which the clusters of an interrupted run are found and stopped. */
final class Scratch {
    private static final int PATIENCE_SECONDS = 10;

    private final Path directory = Files.createTempDirectory("tidewater-tests-");
    private final Path launcher;

    Scratch(Path launcher) throws IOException {
        this.launcher = launcher;
    }

    String jvmOption() {
        return "-Djava.io.tmpdir=" + directory;
    }

    void stopDescendants() {
        List<ProcessHandle> descendants = ProcessHandle.current().descendants().toList();
        descendants.forEach(ProcessHandle::destroy);
        for (ProcessHandle process : descendants) {
            process.onExit()
                    .completeOnTimeout(process, PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .join()
                    .destroyForcibly();
        }
    }

    /** A local cluster outlives whoever started it, unless it is in a namespace that ends too. */
    void stopClusters() {
        stopClustersUnder(directory.toFile());
    }

    /** For a run that passed. A test that failed leaves its files here, to be looked at. */
    void delete() throws IOException {
        run(new ProcessBuilder("rm", "-rf", directory.toString()));
    }

    private void stopClustersUnder(File parent) {
        if (new File(parent, "cluster.json").exists()) {
            ProcessBuilder down = new ProcessBuilder(launcher.toString(), "down", "--dir=" + parent);
            down.environment().put("TIDEWATER_NO_BUILD", "1");
            try {
                run(down);
            } catch (IOException e) {
                System.err.println("tidewater: could not stop the cluster in " + parent + ": " + e.getMessage());
            }
        }
        File[] children = parent.listFiles(child -> child.isDirectory() && !Files.isSymbolicLink(child.toPath()));
        for (File child : children == null ? new File[0] : children) {
            stopClustersUnder(child);
        }
    }

    private static void run(ProcessBuilder command) throws IOException {
        command.redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start()
                .onExit()
                .join();
    }
}
