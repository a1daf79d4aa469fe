package dev.tidewater.bench.scenario;

import dev.tidewater.bench.handicap.NetworkHandicap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * The options that make one machine as hard on a move as separate machines are. They do nothing to a job at a {@code --url}.
 * They gain nothing, and are off outside {@link Moves}, so that other figures are the machine's own. Turn them on to judge a
 * change to moves. See journal/decisions/hard-benchmark.md.
 */
final class Handicaps {
    @Option(
            names = "--pin",
            negatable = true,
            fallbackValue = "true",
            description = "Before anything is measured, confine each worker to one core with taskset.")
    boolean pin;

    @Option(
            names = "--round-trip",
            paramLabel = "TIME",
            defaultValue = "0ms",
            description = "Added between any two workers.")
    Duration roundTrip;

    @Option(
            names = "--byte-cost",
            paramLabel = "NANOS",
            defaultValue = "0",
            description = "Processor time for each byte between workers, at both ends.")
    long byteCostNanos;

    @Option(
            names = "--link",
            paramLabel = "MB_PER_S",
            defaultValue = "0",
            description = "The most that a worker can send in the background; 0 for no limit.")
    long linkMegabytesPerSecond;

    @Option(names = "--slow-s3", description = "Keep snapshots on a local S3 server that answers in 30 to 80 ms.")
    boolean slowS3;

    List<String> workerJvmOptions(Path clusterDirectory) {
        List<String> options = new ArrayList<>();
        if (pin) {
            // A JVM sizes its collector at the start, when it still sees every core.
            options.add("-XX:ActiveProcessorCount=2");
        }
        var network = new NetworkHandicap(roundTrip.toNanos(), byteCostNanos, linkMegabytesPerSecond * 1_000_000);
        if (!network.equals(NetworkHandicap.NONE)) {
            options.add(network.installIn(clusterDirectory));
        }
        return options;
    }

    void validate() {
        Options.require(
                byteCostNanos >= 0 && linkMegabytesPerSecond >= 0, "--byte-cost and --link must not be negative");
    }
}
