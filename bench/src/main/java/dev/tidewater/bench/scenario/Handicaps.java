package dev.tidewater.bench.scenario;

import dev.tidewater.bench.handicap.NetworkHandicap;
import dev.tidewater.bench.handicap.SmallMachines;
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
            description = "Before anything is measured, confine each worker to its own cores with taskset.")
    boolean pin;

    @Option(names = "--worker-cores", defaultValue = "1", description = "With --pin: how many each worker gets.")
    int workerCores;

    @Option(
            names = "--ballast",
            paramLabel = "PERCENT",
            defaultValue = "0",
            description = "With --pin: take this much of every 2 ms from the workers' cores. It needs root.")
    int ballastPercent;

    @Option(
            names = "--page-cache",
            paramLabel = "PERCENT",
            defaultValue = "100",
            description = "With --pin: leave only this much of the workers' large files in the page cache.")
    int cachedPercent;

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
            options.add("-XX:ActiveProcessorCount=" + Math.max(2, workerCores));
        }
        var network = new NetworkHandicap(roundTrip.toNanos(), byteCostNanos, linkMegabytesPerSecond * 1_000_000);
        if (!network.equals(NetworkHandicap.NONE)) {
            options.add(network.installIn(clusterDirectory));
        }
        return options;
    }

    SmallMachines.Shape machines(int count) {
        return new SmallMachines.Shape(count, workerCores, ballastPercent, cachedPercent);
    }

    void validate() {
        Options.require(workerCores > 0, "--worker-cores must be positive");
        Options.require(ballastPercent >= 0 && ballastPercent <= 90, "--ballast must be from 0 to 90");
        Options.require(cachedPercent >= 0 && cachedPercent <= 100, "--page-cache must be from 0 to 100");
        Options.require(
                byteCostNanos >= 0 && linkMegabytesPerSecond >= 0, "--byte-cost and --link must not be negative");
    }
}
