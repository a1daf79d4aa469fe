package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.sst.Damage;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstVerifier;
import dev.tidewater.engine.storage.sst.SstView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Slowly reads savepoints' runs, and notes in the store where one is damaged. */
final class SavepointScrubber {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Ports ports;
    private final StoreGuard guard;
    private final Runnable onDamage;
    private final Deque<SstFile> left = new ArrayDeque<>();
    private boolean busy;

    SavepointScrubber(Ports ports, StoreGuard guard, Runnable onDamage) {
        this.ports = ports;
        this.guard = guard;
        this.onDamage = onDamage;
    }

    /** Begins a round, unless one is under way. Its order is random, since a large one may outlast this leader. */
    void read(List<SstFile> runs) {
        if (!busy) {
            List<SstFile> order = new ArrayList<>(runs);
            Collections.shuffle(order, ports.random());
            left.addAll(order);
            readNext();
        }
    }

    private void readNext() {
        busy = !left.isEmpty();
        if (busy) {
            SstFile run = left.removeFirst();
            step(new SstVerifier(new SstView(run, run.slice()), ports.store()::read));
        }
    }

    private void step(SstVerifier check) {
        Tasks.Task<Boolean> task = () -> {
            Optional<Damage> damage = check.step();
            if (damage.isPresent()) {
                guard.verify();
                new Catalog(ports.store()).noteDamage(damage.get());
            }
            return damage.isEmpty();
        };
        ports.loop()
                .schedule(
                        PAUSE,
                        () -> ports.tasks().submit(Tasks.Kind.UPKEEP, task, result -> {
                            if (result instanceof Result.Ok<Boolean>(Boolean isGood)) {
                                if (!isGood) {
                                    onDamage.run();
                                } else if (!check.isDone()) {
                                    step(check);
                                    return;
                                }
                            }
                            // One that cannot be read has most likely been deleted. Otherwise the next round has it.
                            readNext();
                        }));
    }
}
