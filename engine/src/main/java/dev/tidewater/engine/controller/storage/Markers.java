package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.StoreChallenge;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.savepoint.OneFile;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Writes the job's {@link StoreMarker}s. Each is in the store before it is logged, and logged before any worker is told of it,
 * so the job's own store always has the marker that a node expects, or a later one.
 */
public final class Markers {
    private final LeaderContext context;
    private final ControlState state;
    private final ObjectStore store;
    private final StoreGuard guard;
    private final long generation;
    private boolean writing;
    private Optional<String> failure = Optional.empty();

    /** @param context with the store as it is, not as the guard gives it */
    public Markers(LeaderContext context, StoreGuard guard, long generation) {
        this.context = context;
        this.state = context.state();
        this.store = context.ports().store();
        this.guard = guard;
        this.generation = generation;
    }

    /** The store of whichever leader first gets this far becomes the job's. */
    public void start(Site site) {
        if (state.storeMarker().isPresent()) {
            guard.expect(state.storeMarker().get());
            return;
        }
        String prefix = site.markerPrefix(
                state.layout().instance(),
                context.topics().job(),
                state.provenance().origin());
        context.decisions().whenDurable(() -> impose(new StoreMarker(prefix, 1, generation)));
    }

    /** Makes this leader's store the job's, whatever it has. Answers once that has been decided, or with why it failed. */
    public void acceptStore(Consumer<Optional<String>> then) {
        context.decisions().whenConfirmed(() -> {
            StoreMarker next = state.storeMarker().orElseThrow().next(generation);
            write(next, uploadOf(next), then);
        });
    }

    Optional<String> failure() {
        return failure;
    }

    /** Replaces the marker, and deletes the old markers and challenges among these objects. The last but one stays, for listings under way. */
    void advance(Collection<String> objects) {
        if (writing) {
            return;
        }
        StoreMarker current = state.storeMarker().orElseThrow();
        StoreMarker next = current.next(generation);
        List<String> old = objects.stream()
                .filter(name -> StoreMarker.parse(name)
                                .filter(marker -> marker.number() < current.number())
                                .isPresent()
                        || StoreChallenge.precedes(name, current))
                .toList();
        // An earlier leader may have written a later marker to an accepted store, and died before it could log it.
        StoreMarker found = objects.stream()
                .flatMap(name -> StoreMarker.parse(name).stream())
                .filter(marker -> marker.isAtLeast(current))
                .min(Comparator.comparingLong(StoreMarker::number))
                .orElse(current);
        Tasks.Task<Result.Done> task = () -> {
            guard.verify();
            requireAll(found);
            store.upload(next.name(), OneFile.EMPTY, 0);
            // The mount may have changed meanwhile.
            requireAll(found, next);
            guard.ports().store().deleteAll(old);
            return Result.Done.DONE;
        };
        write(next, task, _ -> {});
    }

    private void requireAll(StoreMarker... wanted) throws IOException {
        for (StoreMarker marker : wanted) {
            if (store.size(marker.name()).isEmpty()) {
                throw new IOException("it does not have " + marker.name());
            }
        }
    }

    private void impose(StoreMarker marker) {
        write(marker, uploadOf(marker), failed -> {
            if (failed.isPresent()) {
                context.ports().loop().schedule(context.settings().heartbeatInterval(), () -> impose(marker));
            }
        });
    }

    private Tasks.Task<Result.Done> uploadOf(StoreMarker marker) {
        return () -> {
            store.upload(marker.name(), OneFile.EMPTY, 0);
            return Result.Done.DONE;
        };
    }

    /** @param then is told why it failed, if it did */
    private void write(StoreMarker marker, Tasks.Task<Result.Done> task, Consumer<Optional<String>> then) {
        writing = true;
        context.ports().tasks().submit(Tasks.Kind.UPKEEP, task, result -> {
            if (result instanceof Result.Failed<Result.Done> failed) {
                writing = false;
                failure = Optional.of(failed.detail());
                then.accept(failure);
                return;
            }
            failure = Optional.empty();
            if (state.storeMarker().filter(logged -> logged.isAtLeast(marker)).isEmpty()) {
                context.decisions().decide(new ControlEvent.StoreMarked(marker));
            }
            guard.expect(marker);
            context.decisions().whenDurable(() -> {
                writing = false;
                for (Member member : state.members()) {
                    context.exchange()
                            .send(
                                    member.address(),
                                    new Message.ExpectMarker(member.admission().nonce(), marker));
                }
            });
            then.accept(Optional.empty());
        });
    }
}
