package dev.tidewater.bench.engine;

import java.util.List;
import java.util.stream.Stream;

/**
 * One of the bundled jobs, as a scenario needs it.
 *
 * @param parameters the job's own, each {@code name=value}
 * @param settings the engine's, likewise
 */
public record JobChoice(String name, List<String> parameters, List<String> settings) {
    public static final JobChoice METERING = new JobChoice("metering", List.of(), List.of());

    /** For {@code up}, a controller or a worker. */
    public List<String> options() {
        return Stream.of(
                        Stream.of("--job=" + name),
                        parameters.stream().map(parameter -> "--param=" + parameter),
                        settings.stream().map(setting -> "--set=" + setting))
                .flatMap(options -> options)
                .toList();
    }
}
