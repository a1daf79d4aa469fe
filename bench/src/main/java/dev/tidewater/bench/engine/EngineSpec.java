package dev.tidewater.bench.engine;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How an engine is to be set up.
 *
 * @param launcher the {@code tidewater} script, which can also start a broker
 * @param directory an empty one for all the engine's files, deleted after the run; its {@code logs} are saved first
 * @param bootstrap a Kafka to use; without one, the engine starts its own
 * @param environment more variables for its processes, such as the store's keys
 * @param keptHistory a directory in which an imported history outlives the run
 * @param url a job that is already running, to use instead of starting one
 * @param settings the engine's own, each {@code name=value}
 * @param secure whether every connection, Kafka's too, is to use TLS
 */
public record EngineSpec(
        Path launcher,
        Path directory,
        JobChoice job,
        int partitions,
        Optional<String> bootstrap,
        Optional<String> store,
        Map<String, String> environment,
        Optional<Path> keptHistory,
        Optional<URI> url,
        List<String> settings,
        Optional<String> workerHeap,
        List<String> workerJvmOptions,
        boolean secure) {}
