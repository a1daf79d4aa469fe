package dev.tidewater.engine.protocol;

import dev.tidewater.engine.protocol.problem.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The parts of a leader or of a worker's term, which are started, ticked and asked for their problems in the order that they were
 * listed. Each part takes one line, which names the hooks that it has:
 *
 * {@snippet :
 * parts.onStart(audit::start).onTick(audit::tick).reporting(audit::problems);
 * }
 */
public final class Parts {
    private final List<Runnable> starts = new ArrayList<>();
    private final List<Runnable> ticks = new ArrayList<>();
    private final List<Supplier<List<Problem>>> reporters = new ArrayList<>();

    /** The action runs once, when all parts have been built and before the first tick. */
    public Parts onStart(Runnable action) {
        starts.add(action);
        return this;
    }

    /** The action runs every {@link Settings#tickInterval}. */
    public Parts onTick(Runnable action) {
        ticks.add(action);
        return this;
    }

    /** The job is not healthy while this source has a problem. */
    public Parts reporting(Supplier<List<Problem>> source) {
        reporters.add(source);
        return this;
    }

    public void start() {
        starts.forEach(Runnable::run);
    }

    public void tick() {
        ticks.forEach(Runnable::run);
    }

    public List<Problem> problems() {
        return reporters.stream().flatMap(source -> source.get().stream()).toList();
    }
}
