package dev.tidewater.bench.scenario;

import dev.tidewater.bench.handicap.SlowS3;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "s3",
        description = "Only run the server of --slow-s3, until Ctrl-C, to time savepoints and imports against it.")
final class ServeS3 implements Callable<Integer> {
    @Option(names = "--dir", required = true, description = "Keeps the objects.")
    Path directory;

    @Option(names = "--port", defaultValue = "9000", description = "On 127.0.0.1.")
    int port;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    @Override
    public Integer call() throws InterruptedException {
        try (SlowS3 s3 = new SlowS3(directory, port)) {
            SlowS3.ENVIRONMENT.forEach((name, value) -> System.out.println("export " + name + "=" + value));
            System.out.println("--store '" + s3.location() + "'");
            Thread.currentThread().join();
        }
        return 0;
    }
}
