package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.SstFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Looks now and then whether the job's savepoints are still there and whole, so that a loss is known before one is needed. */
final class SavepointAudit {
    /** Each look reads every manifest in the store. */
    private static final int COLLECTIONS_PER_LOOK = 60;

    private static final int FAILED_LOOKS_TO_REPORT = 3;

    /** @param present the job's savepoints that are in the store, or have gone from it without having been deleted */
    private record Findings(List<Problem> problems, Set<SavepointId> present, List<SstFile> runs) {}

    private final LeaderContext context;
    private final StoreGuard guard;
    private final SavepointScrubber scrubber;
    private Findings last = new Findings(List.of(), Set.of(), List.of());
    private int untilLook = COLLECTIONS_PER_LOOK;
    private int failedLooks;
    private Optional<Problem> failure = Optional.empty();
    private int untilRound = COLLECTIONS_PER_LOOK;

    SavepointAudit(LeaderContext context, StoreGuard guard) {
        this.context = context;
        this.guard = guard;
        this.scrubber = new SavepointScrubber(context.ports(), guard, () -> untilLook = 0);
    }

    void start() {
        context.ports().loop().schedule(context.settings().collectionInterval(), () -> {
            untilRound--;
            if ((--untilLook <= 0 || !problems().isEmpty())
                    && !context.state().savings().isEmpty()) {
                untilLook = COLLECTIONS_PER_LOOK;
                look();
            } else {
                start();
            }
        });
    }

    List<Problem> problems() {
        return Stream.concat(last.problems().stream(), failure.stream()).toList();
    }

    private void look() {
        String job = context.topics().job();
        Set<SavepointId> expected = new LinkedHashSet<>(last.present());
        context.state().savings().stream()
                .filter(saving -> saving.phase() == SaveStatus.Phase.DONE && saving.leavesTombstone())
                .forEach(saving -> expected.add(saving.id()));
        context.ports().tasks().submit(Tasks.Kind.UPKEEP, () -> examine(job, expected), result -> {
            noteFailure(result);
            if (result instanceof Result.Ok<Findings>(Findings found)) {
                last = found;
                if (untilRound <= 0) {
                    untilRound = COLLECTIONS_PER_LOOK;
                    scrubber.read(found.runs().stream().distinct().toList());
                }
            }
            start();
        });
    }

    private void noteFailure(Result<Findings> result) {
        if (!(result instanceof Result.Failed<Findings> failed)) {
            failedLooks = 0;
            failure = Optional.empty();
        } else if (++failedLooks >= FAILED_LOOKS_TO_REPORT) {
            failure = Optional.of(StoreProblem.STORE_UNAVAILABLE.of(
                    "savepoints", "the leading controller cannot check the job's savepoints: " + failed.detail()));
        }
    }

    private Findings examine(String job, Set<SavepointId> expected) throws IOException {
        Catalog catalog = new Catalog(context.ports().store());
        Findings found = new Findings(new ArrayList<>(), new LinkedHashSet<>(), new ArrayList<>());
        for (Catalog.Entry entry : catalog.list()) {
            boolean isOwn = entry.manifest().filter(it -> it.job().equals(job)).isPresent()
                    || (expected.contains(entry.id()) && entry.condition() == Catalog.Condition.UNREADABLE);
            if (!isOwn) {
                continue;
            }
            found.present().add(entry.id());
            if (entry.condition() == Catalog.Condition.COMPLETE) {
                found.runs().addAll(entry.manifest().orElseThrow().runs());
            } else {
                found.problems()
                        .add(
                                StoreProblem.SAVEPOINT_LOST.of(
                                        entry.id(),
                                        entry.problem()
                                                + ", so no job can start from it. Restore it from a backup, or take another and delete it"));
            }
        }
        for (SavepointId id : expected) {
            if (!found.present().contains(id) && !catalog.isMarkedForDeletion(id) && !catalog.wasDeleted(id)) {
                found.present().add(id);
                found.problems()
                        .add(StoreProblem.SAVEPOINT_LOST
                                .of(
                                        id,
                                        "savepoint " + id
                                                + " has gone from the store, although 'savepoint delete' was not run."
                                                + " Check who else deletes there, such as a lifecycle rule. Restore it from a backup,"
                                                + " or take another and run 'tidewater savepoint delete " + id
                                                + " --force'")
                                .withRemedy("tidewater savepoint delete " + id + " --force"));
            }
        }
        // What another store lacks says nothing about a savepoint.
        guard.verify();
        return found;
    }
}
