package dev.tidewater.bench.engine;

import java.util.List;
import java.util.ServiceLoader;

/** Makes one kind of {@link Engine}. Found by {@link ServiceLoader}. */
public interface EngineProvider {
    /** What {@code --engine} calls it. */
    String name();

    /** Starts nothing yet. */
    Engine create(EngineSpec spec);

    static EngineProvider named(String name) {
        List<EngineProvider> all = ServiceLoader.load(EngineProvider.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        return all.stream()
                .filter(provider -> provider.name().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new BenchException("there is no engine '" + name + "' on the class path; choose from "
                                + all.stream().map(EngineProvider::name).toList()));
    }
}
