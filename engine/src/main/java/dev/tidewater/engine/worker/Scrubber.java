package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.ScrubStatus;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.sst.Damage;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstVerifier;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.term.TermContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly reads this term's runs in the store, so that damage there is found while some disk still has a good copy. Runs that other terms
 * wrote come first and faster, since restarted workers keep their old files until those have been read. After that it reads the disk's copy of
 * each run too, and has a damaged one fetched again.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final Duration PAUSE_WHILE_UNREAD = Duration.ofMillis(250);

    /** No run is read more often, and most are merged away before their first turn. */
    private static final int COLLECTIONS_PER_ROUND = 60;

    private static final int MAX_REPORTED = 64;

    /** One layer's place in the rounds. */
    private final class Turn {
        final SstView layer;
        SstVerifier inStore;
        SstVerifier onDisk;
        boolean unread;
        Optional<Damage> damage = Optional.empty();
        long dueNanos;

        Turn(SstView layer) {
            this.layer = layer;
            this.inStore = new SstVerifier(layer, ports.store()::readInBulk);
            this.onDisk = new SstVerifier(layer, ports.disk()::read);
            this.unread = !isOwn(layer);
            this.dueNanos = unread ? ports.loop().nanos() : nanosAfter(COLLECTIONS_PER_ROUND);
        }

        void beginNextRound() {
            inStore = new SstVerifier(layer, ports.store()::readInBulk);
            onDisk = new SstVerifier(layer, ports.disk()::read);
            dueNanos = nanosAfter(COLLECTIONS_PER_ROUND);
        }
    }

    private final TermContext termContext;
    private final Ports ports;
    private final Supplier<Restatement> restatement;
    private final BooleanSupplier isMoving;
    private final Map<SstView, Turn> turns = new LinkedHashMap<>();
    private List<Checkpoint> known = List.of();

    Scrubber(TermContext termContext, Supplier<Restatement> restatement, BooleanSupplier isMoving) {
        this.termContext = termContext;
        this.ports = termContext.ports();
        this.restatement = restatement;
        this.isMoving = isMoving;
    }

    void start() {
        boolean hurries = status().unread() && !isMoving.getAsBoolean();
        ports.loop().schedule(hurries ? PAUSE_WHILE_UNREAD : PAUSE, this::step);
    }

    ScrubStatus status() {
        refresh();
        return new ScrubStatus(
                Stream.concat(
                                turns.values().stream().flatMap(turn -> turn.damage.stream()),
                                termContext.localFiles().downloads().damage())
                        .distinct()
                        .limit(MAX_REPORTED)
                        .toList(),
                turns.values().stream().anyMatch(turn -> turn.unread));
    }

    @SuppressWarnings(
            "ReferenceEquality") // Comparing thousands of checkpoints would cost as much as going through them.
    private void refresh() {
        List<Checkpoint> latest = restatement.get().checkpoints();
        if (latest != known) {
            known = latest;
            Set<SstView> layers = latest.stream()
                    .flatMap(checkpoint -> checkpoint.layers().stream())
                    .collect(Collectors.toCollection(LinkedHashSet::new));
            turns.keySet().retainAll(layers);
            layers.forEach(layer -> turns.computeIfAbsent(layer, Turn::new));
        }
    }

    private void step() {
        refresh();
        long now = ports.loop().nanos();
        turns.values().stream()
                .filter(turn -> turn.dueNanos <= now)
                .min(Comparator.comparing((Turn turn) -> turn.damage.isEmpty())
                        .thenComparing(turn -> !turn.unread)
                        .thenComparingLong(turn -> turn.dueNanos)
                        .thenComparingLong(turn -> turn.layer.bytes()))
                .ifPresentOrElse(this::advance, this::start);
    }

    private void advance(Turn turn) {
        if (turn.inStore.isDone()) {
            readDisk(turn);
            return;
        }
        ports.tasks().submit(Tasks.Kind.UPKEEP, turn.inStore::step, result -> {
            if (result instanceof Result.Ok<Optional<Damage>>(Optional<Damage> damage)) {
                turn.damage = damage;
            }
            if (turn.inStore.isDone() && turn.unread) {
                turn.unread = false;
                turn.dueNanos = nanosAfter(COLLECTIONS_PER_ROUND);
            } else if (turn.damage.isPresent() || result instanceof Result.Failed) {
                // The leader's audit names a run that is missing, and the guard a store that fails.
                turn.dueNanos = nanosAfter(1);
            }
            start();
        });
    }

    /** Only after the store's copy has been found good, since that is what replaces a bad one. */
    private void readDisk(Turn turn) {
        SstFiles files = termContext.localFiles().files();
        if (!files.isLocal(turn.layer)) {
            turn.beginNextRound();
            start();
            return;
        }
        ports.tasks().submit(Tasks.Kind.UPKEEP, turn.onDisk::step, result -> {
            boolean isGood = result instanceof Result.Ok<Optional<Damage>>(Optional<Damage> damage) && damage.isEmpty();
            if (!isGood && files.isLocal(turn.layer)) {
                LOG.warn(
                        "The local copy of run {} is damaged, and is fetched again",
                        turn.layer.run().name());
                files.forget(turn.layer.run().name());
            }
            if (!isGood || turn.onDisk.isDone()) {
                turn.beginNextRound();
            }
            start();
        });
    }

    private boolean isOwn(SstView layer) {
        return SstName.parse(layer.run().name())
                .filter(name -> name.instance().equals(termContext.instance())
                        && name.writer().equals(termContext.admission().term()))
                .isPresent();
    }

    private long nanosAfter(int collections) {
        return ports.loop().nanos()
                + collections * termContext.settings().collectionInterval().toNanos();
    }
}
