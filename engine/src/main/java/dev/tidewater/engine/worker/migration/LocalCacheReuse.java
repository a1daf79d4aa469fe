package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Ancestor;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.worker.state.StateBackend;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Lets a new epoch take up the caches that its keys have left on this very worker, as far as its {@link Ancestry} allows. */
final class LocalCacheReuse {
    /** About half a millisecond of work. */
    private static final int SLOTS_PER_STEP = 1024;

    private static final Duration BETWEEN_STEPS = Duration.ofMillis(4);

    private final Ports ports;
    private final Ancestry ancestry;
    private final StateBackend backend;
    private final Function<Epoch, Optional<RangeState>> frozenCopies;
    private final Set<Epoch> epochs = new HashSet<>();
    private boolean draining;

    /** @param frozenCopies finds this term's closed epochs */
    LocalCacheReuse(
            Ports ports, Ancestry ancestry, StateBackend backend, Function<Epoch, Optional<RangeState>> frozenCopies) {
        this.ports = ports;
        this.ancestry = ancestry;
        this.backend = backend;
        this.frozenCopies = frozenCopies;
        takeUpCaches();
    }

    /** @see Ancestry#learn */
    void onHandovers(Function<Epoch, List<Ancestor>> handed) {
        int before = epochs.size();
        if (ancestry.learn(handed)) {
            takeUpCaches();
        }
        if (epochs.size() > before) {
            ports.witness().saw(CoverageMark.RANGE_CAME_HOME);
        }
    }

    /** How far this source had got with its own working set, if its cache is taken up in place, so that nothing of it need be sent. */
    Optional<WorkingSetCopy> takenUp(Grant.Source source) {
        return epochs.contains(source.epoch())
                ? frozenCopies.apply(source.epoch()).map(RangeState::workingSet)
                : Optional.empty();
    }

    void tick() {
        if (!draining) {
            drain();
        }
    }

    private void takeUpCaches() {
        for (Epoch epoch : ancestry.epochs()) {
            Optional<RangeState> frozen = frozenCopies.apply(epoch);
            if (frozen.isPresent() && epochs.add(epoch)) {
                backend.takeUp(frozen.get().backend(), hash -> ancestry.isUnchangedSince(epoch, hash));
            }
        }
    }

    private void drain() {
        draining = backend.drainClosed(SLOTS_PER_STEP);
        if (draining) {
            ports.loop().schedule(BETWEEN_STEPS, this::drain);
        }
    }
}
