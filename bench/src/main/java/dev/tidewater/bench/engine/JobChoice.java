package dev.tidewater.bench.engine;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One of the bundled jobs, as a scenario needs it.
 *
 * @param parameters the job's own, each {@code name=value}
 * @param settings the engine's, likewise
 * @param history what to import before the job starts, if anything
 */
public record JobChoice(String name, List<String> parameters, List<String> settings, Optional<Import> history) {
    public static final String METERING = "metering";

    /** The class of a state generator, and its arguments as {@code name=value}. */
    public record Import(String generator, List<String> arguments) {}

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
