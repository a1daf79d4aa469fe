package dev.tidewater.bench.scenario;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.EngineProvider;
import dev.tidewater.bench.engine.JobChoice;
import dev.tidewater.bench.engine.Processes;
import dev.tidewater.bench.handicap.SlowS3;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An engine and its directory. Both are gone once this is closed, or the JVM is told to exit. */
final class Site implements AutoCloseable {
    private final Path directory;
    private final Path out;
    private final Optional<SlowS3> s3;
    private final Engine engine;
    private boolean closed;
    private volatile boolean exiting;

    Site(Options options, JobChoice job, Path out) {
        EngineProvider provider = EngineProvider.named(options.engine);
        this.out = out;
        this.directory = newDirectory(options.directory);
        this.s3 = options.handicaps.slowS3 ? Optional.of(new SlowS3(directory.resolve("s3"), 0)) : Optional.empty();
        this.engine = provider.create(options.engineSpec(job, directory, s3));
        Runtime.getRuntime().addShutdownHook(new Thread(this::exit, "clean-up"));
    }

    Engine engine() {
        return engine;
    }

    Optional<SlowS3> s3() {
        return s3;
    }

    @Override
    public void close() {
        cleanUp();
        // After Ctrl-C the run has failed only because its cluster was taken away, which is nothing to report.
        while (exiting) {
            LockSupport.park();
        }
    }

    private void exit() {
        exiting = true;
        cleanUp();
    }

    private synchronized void cleanUp() {
        if (closed) {
            return;
        }
        closed = true;
        System.out.println("Cleaning up ...");
        try {
            engine.stop();
            s3.ifPresent(SlowS3::close);
            saveLogs();
            Processes.deleteTree(directory);
        } catch (IOException | BenchException e) {
            System.err.println("tidewater: could not clean up " + directory + ": " + e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void saveLogs() throws IOException {
        if (Files.isDirectory(directory.resolve("logs"))) {
            Path saved = Files.createDirectories(out.resolve("logs"));
            try (Stream<Path> logs = Files.list(directory.resolve("logs"))) {
                for (Path log : logs.toList()) {
                    Files.copy(log, saved.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }

    private static Path newDirectory(@Nullable Path chosen) {
        try {
            if (chosen == null) {
                return Files.createTempDirectory("tidewater-bench-");
            }
            try (Stream<Path> contents = Files.list(Files.createDirectories(chosen))) {
                if (contents.findAny().isPresent()) {
                    throw new BenchException(chosen + " is not empty, and the run would delete it; name a new --dir");
                }
            }
            return chosen.toAbsolutePath();
        } catch (IOException e) {
            throw new BenchException("cannot make a directory for the cluster: " + e, e);
        }
    }
}
