package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.Damage;
import dev.tidewater.engine.storage.sst.SstVerifier;
import dev.tidewater.engine.storage.sst.SstView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads the runs that a job is to start with, for a few seconds at most. Damage that it finds refuses the start, before any result is
 * published. That covers all of a small savepoint. A large one is checked by the workers as they download it.
 */
final class SavepointCheck {
    private static final int RUNS_AT_ONCE = 8;
    private static final Duration TIME_LIMIT = Duration.ofSeconds(3);

    private final LeaderContext context;
    private final ObjectStore store;
    private final SavepointId id;
    private final Deque<SstView> left;
    private final Consumer<Optional<String>> then;
    private int reading;
    private boolean over;

    private SavepointCheck(
            LeaderContext context, SavepointId id, List<SstView> layers, Consumer<Optional<String>> then) {
        this.context = context;
        this.store = context.ports().store();
        this.id = id;
        this.left = new ArrayDeque<>(layers);
        this.then = then;
    }

    /** @param then is told what is wrong with the savepoint, if it has found anything */
    static void run(LeaderContext context, SavepointId id, List<SstView> layers, Consumer<Optional<String>> then) {
        SavepointCheck check = new SavepointCheck(context, id, layers, then);
        context.ports().loop().schedule(TIME_LIMIT, () -> check.end(Optional.empty()));
        check.readMore();
    }

    private void end(Optional<String> problem) {
        if (!over) {
            over = true;
            then.accept(problem);
        }
    }

    private void readMore() {
        while (reading < RUNS_AT_ONCE && !left.isEmpty()) {
            reading++;
            read(new SstVerifier(left.removeFirst(), store::read));
        }
        if (reading == 0) {
            end(Optional.empty());
        }
    }

    private void read(SstVerifier check) {
        new Backoff(context.ports().loop())
                .<Optional<String>>persist(
                        answer -> context.ports()
                                .tasks()
                                .submit(
                                        Tasks.Kind.RECOVERY,
                                        () -> step(check),
                                        context.obstacle().watching("read the savepoint to start from", answer)),
                        problem -> onStep(check, problem));
    }

    private void onStep(SstVerifier check, Optional<String> problem) {
        if (over) {
            return;
        }
        if (problem.isPresent()) {
            end(problem);
        } else if (check.isDone()) {
            reading--;
            readMore();
        } else {
            read(check);
        }
    }

    private Optional<String> step(SstVerifier check) throws IOException {
        Catalog catalog = new Catalog(store);
        Optional<Damage> damage;
        try {
            damage = check.confirmedStep();
        } catch (IOException e) {
            // Nothing claims the savepoint yet, so it may have been deleted meanwhile.
            Optional<Catalog.Entry> entry = catalog.find(id);
            if (entry.filter(it -> it.condition() == Catalog.Condition.COMPLETE).isPresent()) {
                throw e;
            }
            return Optional.of(entry.map(Catalog.Entry::problem).orElse("it has gone from the store"));
        }
        if (damage.isEmpty()) {
            return Optional.empty();
        }
        catalog.noteDamage(damage.get());
        return Optional.of("savepoint " + id + " has a damaged run, "
                + damage.get().run().name() + ". Restore that object from a backup, or start from another savepoint");
    }
}
