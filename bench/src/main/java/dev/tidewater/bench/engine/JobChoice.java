package dev.tidewater.bench.engine;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A job, as a scenario needs it.
 *
 * @param jars hold another implementation of the bundled job of this name, if there are any
 * @param parameters the job's own, each {@code name=value}
 * @param settings the engine's, likewise
 * @param history what to import before the job starts, if anything
 */
public record JobChoice(
        String name, List<Path> jars, List<String> parameters, List<String> settings, Optional<Import> history) {
    public static final String METERING = "metering";
    public static final String ACCOUNTS = "metering-accounts";

    /** The class of a state generator, and its arguments as {@code name=value}. */
    public record Import(String generator, List<String> arguments) {}

    public boolean hasAccounts() {
        return name.equals(ACCOUNTS);
    }

    /** The options that say where its code is. */
    private List<String> code() {
        return jars.isEmpty()
                ? List.of("--job=" + name)
                : jars.stream().map(jar -> "--jar=" + jar).toList();
    }

    /** For {@code savepoint import}; none if there is no history to import. */
    public List<String> importOptions() {
        List<String> options = new ArrayList<>();
        history.ifPresent(imported -> {
            options.addAll(code());
            options.addAll(List.of("--generator=" + imported.generator(), "--start=earliest"));
            imported.arguments().forEach(argument -> options.add("--arg=" + argument));
        });
        return options;
    }

    /** For {@code up}, a controller or a worker. */
    public List<String> options() {
        return Stream.of(
                        code().stream(),
                        parameters.stream().map(parameter -> "--param=" + parameter),
                        settings.stream().map(setting -> "--set=" + setting))
                .flatMap(options -> options)
                .toList();
    }
}
