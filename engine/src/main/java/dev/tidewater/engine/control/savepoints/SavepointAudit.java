package dev.tidewater.engine.control.savepoints;

import dev.tidewater.engine.control.log.LeaderContext;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.savepoint.Catalog;
import dev.tidewater.engine.store.StoreGuard;
import java.util.List;

/** Looks now and then whether the job's savepoints still have all their runs, so that a loss is known before one is needed. */
final class SavepointAudit {
    /** Each look reads every manifest in the store. */
    private static final int COLLECTIONS_PER_LOOK = 60;

    private final LeaderContext context;
    private final StoreGuard guard;
    private List<String> problems = List.of();

    SavepointAudit(LeaderContext context, StoreGuard guard) {
        this.context = context;
        this.guard = guard;
    }

    void start() {
        int intervals = problems.isEmpty() ? COLLECTIONS_PER_LOOK : 1;
        context.ports().loop().schedule(context.settings().collectionInterval().multipliedBy(intervals), this::look);
    }

    List<String> problems() {
        return problems;
    }

    private void look() {
        if (context.state().savings().isEmpty()) {
            start();
            return;
        }
        String job = context.topics().job();
        Tasks.Task<List<String>> task = () -> {
            List<Catalog.Entry> entries = new Catalog(context.ports().store()).list();
            // What another store lacks says nothing about a savepoint.
            guard.verify();
            return entries.stream()
                    .filter(entry -> entry.condition() == Catalog.Condition.UNREADABLE)
                    .filter(entry ->
                            entry.manifest().filter(it -> it.job().equals(job)).isPresent())
                    .map(entry -> entry.problem()
                            + ", so no job can start from it. Restore it from a backup, or take another and delete it")
                    .toList();
        };
        context.ports().tasks().submit(Tasks.Kind.UPKEEP, task, result -> {
            if (result instanceof Result.Ok<List<String>>(List<String> found)) {
                problems = found;
            }
            start();
        });
    }
}
