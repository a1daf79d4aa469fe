package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstVerifier;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.WholeFileCheck;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings files into the pool of one savepoint. The store copies each, and the worker then reads the copy, since later savepoints
 * will take it over unread.
 */
public final class PoolCopies {
    private static final Logger LOG = LoggerFactory.getLogger(PoolCopies.class);
    private static final int FILES_AT_ONCE = 4;

    private final Ports ports;
    private final Supplier<String> names;
    private final Map<String, SstFile> pooledById = new HashMap<>();

    /** @param names gives names in the pool that nobody else uses */
    public PoolCopies(Ports ports, Supplier<String> names) {
        this.ports = ports;
        this.names = names;
    }

    /** Notes files that are in the pool already. */
    public void addAll(List<SstFile> pooled) {
        pooled.forEach(file -> pooledById.putIfAbsent(file.id(), file));
    }

    /**
     * Tries until it is done or cancelled.
     *
     * @param cancelled is also asked from other threads
     * @param then is given the same layers in the pool; or nothing, if the store has lost or damaged one of them
     */
    void copy(
            List<SstView> layers, Backoff backoff, BooleanSupplier cancelled, Consumer<Optional<List<SstView>>> then) {
        new Batch(layers, backoff, cancelled, then).copyMore();
    }

    private final class Batch {
        private final List<SstView> layers;
        private final Backoff backoff;
        private final BooleanSupplier cancelled;
        private final Consumer<Optional<List<SstView>>> then;
        private final Deque<SstFile> left = new ArrayDeque<>();
        private int copying;
        private boolean isSound = true;

        Batch(
                List<SstView> layers,
                Backoff backoff,
                BooleanSupplier cancelled,
                Consumer<Optional<List<SstView>>> then) {
            this.layers = layers;
            this.backoff = backoff;
            this.cancelled = cancelled;
            this.then = then;
            layers.stream()
                    .map(SstView::run)
                    .distinct()
                    .filter(file -> !pooledById.containsKey(file.id()))
                    .forEach(left::add);
        }

        void copyMore() {
            while (isSound && copying < FILES_AT_ONCE && !left.isEmpty()) {
                copying++;
                copyFile(left.removeFirst());
            }
            if (copying == 0) {
                then.accept(
                        isSound ? Optional.of(layers.stream().map(this::inPool).toList()) : Optional.empty());
            }
        }

        private SstView inPool(SstView layer) {
            return new SstView(Objects.requireNonNull(pooledById.get(layer.run().id())), layer.slice());
        }

        /** Each attempt has a new name, so that one which is carried out late cannot replace a copy that has been checked. */
        private void copyFile(SstFile file) {
            SstFile copy = file.copiedAs(names.get());
            Tasks.Task<Boolean> task = () -> {
                ports.store().copy(file.name(), copy.name(), file.size());
                return true;
            };
            attempt(file, task, () -> copyFile(file), () -> check(copy));
        }

        private void check(SstFile copy) {
            SstVerifier.Copy stored = (name, position, length) -> {
                if (cancelled.getAsBoolean()) {
                    throw new IOException("the savepoint no longer needs " + name);
                }
                return ports.store().readInBulk(name, position, length);
            };
            attempt(copy, () -> WholeFileCheck.findDamage(copy, stored).isEmpty(), () -> check(copy), () -> {
                pooledById.put(copy.id(), copy);
                endFile();
            });
        }

        /** @param task reads the file, and returns whether it is sound */
        private void attempt(SstFile file, Tasks.Task<Boolean> task, Runnable again, Runnable next) {
            ports.tasks().submit(Tasks.Kind.UPKEEP, () -> runUnlessLost(file, task), result -> {
                if (cancelled.getAsBoolean()) {
                    return;
                }
                switch (result) {
                    case Result.Ok<Boolean>(Boolean sound) when sound -> next.run();
                    case Result.Ok<Boolean> _ -> {
                        LOG.warn("The store has lost or damaged {}, so its range is saved from the disk", file.name());
                        isSound = false;
                        endFile();
                    }
                    case Result.Failed<Boolean> failed -> backoff.retry(failed.detail(), again);
                }
            });
        }

        private boolean runUnlessLost(SstFile file, Tasks.Task<Boolean> task) throws IOException {
            try {
                return !cancelled.getAsBoolean() && task.run();
            } catch (IOException e) {
                if (ports.store().size(file.name()).equals(OptionalLong.of(file.size()))) {
                    throw e;
                }
                return false;
            }
        }

        private void endFile() {
            backoff.succeeded();
            copying--;
            copyMore();
        }
    }
}
