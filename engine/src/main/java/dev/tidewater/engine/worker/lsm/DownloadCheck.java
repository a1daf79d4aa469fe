package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.Damage;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstVerifier;
import dev.tidewater.engine.storage.sst.SstView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Goes through the checksums of each file of a savepoint that has just been downloaded, so that damage is known by the end of a restore.
 * It reads the disk's copy, which costs the store nothing. No answer depends on it, since every block is checked again when it is used.
 */
public final class DownloadCheck {
    private static final Logger LOG = LoggerFactory.getLogger(DownloadCheck.class);

    private final Ports ports;
    private final SstFiles files;
    private final Duration recheckInterval;
    private final Predicate<String> isHeld;
    private final Deque<SstView> waiting = new ArrayDeque<>();
    private final Set<Damage> watched = new HashSet<>();
    private final Set<Damage> inStore = new LinkedHashSet<>();

    DownloadCheck(Ports ports, SstFiles files, Duration recheckInterval, Predicate<String> isHeld) {
        this.ports = ports;
        this.files = files;
        this.recheckInterval = recheckInterval;
        this.isHeld = isHeld;
    }

    /** Is told of each layer that has come from the store. */
    public void onDownloaded(SstView layer) {
        if (SavepointId.anyOwns(layer.run()) && !waiting.contains(layer)) {
            waiting.add(layer);
            if (waiting.size() == 1) {
                checkFirst();
            }
        }
    }

    /** The blocks that are damaged in the store too, until they are mended or no longer needed. */
    public Stream<Damage> damage() {
        return inStore.stream();
    }

    private void checkFirst() {
        SstView layer = waiting.peekFirst();
        if (layer != null) {
            step(layer, new SstVerifier(layer, ports.disk()::read));
        }
    }

    private void step(SstView layer, SstVerifier verifier) {
        ports.tasks().submit(Tasks.Kind.UPKEEP, verifier::step, result -> {
            if (files.isLocal(layer) && result instanceof Result.Ok<Optional<Damage>>(Optional<Damage> damage)) {
                if (damage.isEmpty() && !verifier.isDone()) {
                    step(layer, verifier);
                    return;
                }
                damage.filter(watched::add).ifPresent(this::askStore);
            }
            waiting.removeFirst();
            checkFirst();
        });
    }

    private void askStore(Damage damage) {
        String name = damage.run().name();
        if (!isHeld.test(name)) {
            drop(damage);
            return;
        }
        boolean isNoted = inStore.contains(damage);
        Tasks.Task<Boolean> task = () -> {
            boolean isDamaged = damage.isIn(ports.store()::read);
            if (isDamaged && !isNoted) {
                new Catalog(ports.store()).noteDamage(damage);
            }
            return isDamaged;
        };
        ports.tasks().submit(Tasks.Kind.UPKEEP, task, result -> {
            if (result instanceof Result.Ok<Boolean>(Boolean isDamaged)) {
                if (!isDamaged) {
                    // Only the disk's copy is bad, so it is fetched again.
                    files.forget(name);
                    drop(damage);
                    return;
                }
                if (inStore.add(damage)) {
                    LOG.error("The savepoint's run {} is damaged at byte {}", name, damage.position());
                }
            }
            ports.loop().schedule(recheckInterval, () -> askStore(damage));
        });
    }

    private void drop(Damage damage) {
        watched.remove(damage);
        inStore.remove(damage);
    }
}
