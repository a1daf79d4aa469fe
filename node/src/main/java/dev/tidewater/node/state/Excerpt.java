package dev.tidewater.node.state;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.node.problem.ProblemException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which part of a savepoint an export is to show. */
public record Excerpt(Optional<String> stage, Optional<String> state) {
    public static final Excerpt ALL = new Excerpt(Optional.empty(), Optional.empty());

    /** The stages that have some of it. Throws if there is none, since an empty export would pass for an answer. */
    Set<String> stagesIn(Savepoint savepoint, List<Stage<?, ?>> code) {
        Map<String, Set<String>> stored = storedStatesOf(savepoint);
        Set<String> found = new TreeSet<>();
        stored.forEach((name, states) -> {
            Optional<Stage<?, ?>> known =
                    code.stream().filter(it -> it.name().equals(name)).findFirst();
            if (stage.map(name::equals).orElse(true)
                    && storedNameIn(known).map(states::contains).orElse(true)) {
                found.add(name);
            }
        });
        if (found.isEmpty()) {
            throw new ProblemException("the savepoint has no stage%s%s; its stages and their states are %s"
                    .formatted(
                            stage.map(name -> " called '" + name + "'").orElse(""),
                            state.map(name -> " with a state called '" + name + "'")
                                    .orElse(""),
                            stored));
        }
        return found;
    }

    /** A state with a time to live is stored under another name, which only its stage's code knows. */
    Optional<String> storedNameIn(Optional<Stage<?, ?>> code) {
        return state.map(
                name -> code.map(it -> NamedState.of(it, name).storedName()).orElse(name));
    }

    private static Map<String, Set<String>> storedStatesOf(Savepoint savepoint) {
        Map<String, Set<String>> states = new TreeMap<>();
        savepoint
                .parts()
                .forEach(part -> states.computeIfAbsent(
                                savepoint.placeOf(part).input().stage(), _ -> new TreeSet<>())
                        .addAll(part.notes().stream().map(StateNote::state).toList()));
        for (JobSchema writer : savepoint.writers()) {
            for (JobSchema.StageSchema declared : writer.stages()) {
                Optional.ofNullable(states.get(declared.name()))
                        .ifPresent(names -> declared.states().forEach(it -> names.add(it.name())));
            }
        }
        return states;
    }
}
