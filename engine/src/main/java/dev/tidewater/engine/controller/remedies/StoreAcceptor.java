package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.storage.Markers;
import dev.tidewater.engine.protocol.store.StoreGuard;

/**
 * Handles {@link dev.tidewater.engine.protocol.Remedy.AcceptStore}. A store that was emptied, or restored from a backup, looks just like a missing mount or
 * an old copy, so only an operator can say that the job is to go on with it.
 */
public final class StoreAcceptor {
    private final StoreGuard guard;
    private final Markers markers;

    public StoreAcceptor(StoreGuard guard, Markers markers) {
        this.guard = guard;
        this.markers = markers;
    }

    /** A confirmed request is carried out here, before it is logged, so that no answer says done while a crash could undo it. */
    void assess(boolean confirmed, PendingAssessment then) {
        String location = guard.ports().store().location();
        if (!guard.check().wrong()) {
            then.accept(new Assessment.Refused("the leading controller has not found its store " + location
                    + " to be the wrong one. If a worker has, correct that worker's --store"));
            return;
        }
        Assessment possible = new Assessment.Possible(
                "The store " + location + " becomes the job's, and a node that has any other is refused."
                        + " Workers upload the files that it lacks, if they have them. A file that is only in the former store is"
                        + " lost to the job until you copy it over, and 'status' names it.",
                () -> {});
        if (!confirmed) {
            then.accept(possible);
            return;
        }
        markers.acceptStore(failure -> then.accept(failure.<Assessment>map(
                        why -> new Assessment.Refused("the store " + location + " takes no writes: " + why))
                .orElse(possible)));
    }
}
