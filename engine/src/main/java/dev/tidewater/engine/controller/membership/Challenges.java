package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.StoreChallenge;
import dev.tidewater.engine.protocol.StoreCheck;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.savepoint.OneFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Writes {@link StoreChallenge}s, one at a time, and tells the workers that wait for one. A copy of the store has the job's latest
 * marker until that is replaced, and it is not replaced while a run is missing, as one is that has gone to a copy. So each worker is
 * challenged when it asks to join, and all are whenever the marker stands still.
 */
public final class Challenges {
    /** A worker that is to be told of a challenge with at least this serial. */
    private record Waiter(long nonce, long serial) {}

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final StoreGuard guard;
    private final long generation;
    private final Map<Address, Waiter> waiters = new LinkedHashMap<>();
    private Optional<StoreChallenge> written = Optional.empty();
    private OptionalLong writingSinceNanos = OptionalLong.empty();
    private long nextSerial = 1;
    private boolean failed;

    /** The first challenge since this leader has had its present store, and how often that had been exchanged by then. */
    private long firstSerial;

    private long exchanges = -1;

    /** @param context with a store that takes uploads only while it has the job's marker */
    public Challenges(LeaderContext context, HeartbeatTracker heartbeats, StoreGuard guard, long generation) {
        this.guard = guard;
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.generation = generation;
    }

    public void start() {
        Optional<StoreMarker> before = state.storeMarker();
        context.ports().loop().schedule(context.settings().collectionInterval(), () -> {
            boolean standsStill = before.equals(state.storeMarker());
            long serial = nextSerial;
            for (Member member : state.members()) {
                if (standsStill || isUnproven(member)) {
                    challenge(member.address(), member.admission().nonce(), serial);
                }
            }
            start();
        });
    }

    /**
     * Finds out whether the workers have this leader's store, which may be a fresh copy of theirs. One that has been moved on purpose
     * passes, since the workers that knew the old place are gone.
     */
    public void tick() {
        if (guard.isShared()) {
            return;
        }
        List<Member> alive = state.members().stream()
                .filter(member -> heartbeats.isAlive(member.term()))
                .toList();
        if (exchanges != guard.exchanges()) {
            exchanges = guard.exchanges();
            firstSerial = nextSerial;
            alive.forEach(
                    member -> challenge(member.address(), member.admission().nonce(), firstSerial));
        }
        List<StoreCheck> checks = alive.stream()
                .map(member ->
                        heartbeats.reportOf(member.term()).map(Report::store).orElse(StoreCheck.NONE))
                .toList();
        boolean noneObjects = checks.stream()
                .allMatch(check -> !check.disputes()
                        && (isMet(check, firstSerial) || check.problem().isPresent()));
        if (noneObjects
                && (checks.stream().anyMatch(check -> isMet(check, firstSerial))
                        || checks.stream().allMatch(StoreCheck::wrong))) {
            guard.sharedAt(exchanges);
        }
    }

    /** The serial of a challenge that no store has yet. */
    long nextSerial() {
        return nextSerial;
    }

    boolean isMet(StoreCheck check, long serial) {
        return check.met()
                .filter(met -> met.generation() == generation && met.serial() >= serial)
                .isPresent();
    }

    /** Whether the store has failed to take the last one, or is slow to take this one. */
    boolean cannotBeWritten() {
        return failed
                || (writingSinceNanos.isPresent()
                        && context.nanos() - writingSinceNanos.getAsLong() > context.failureTimeoutNanos());
    }

    /** Tells a worker of a challenge with at least this serial, once there is one. It gives up if the store fails. */
    void challenge(Address worker, long nonce, long serial) {
        Optional<StoreChallenge> ready = written.filter(it -> it.serial() >= serial);
        if (ready.isPresent()) {
            context.decisions()
                    .whenDurable(() -> context.exchange().send(worker, new Message.Challenge(nonce, ready.get())));
        } else {
            waiters.put(worker, new Waiter(nonce, serial));
            write();
        }
    }

    private boolean isUnproven(Member member) {
        return heartbeats
                .reportOf(member.term())
                .filter(report -> report.store().met().isEmpty())
                .isPresent();
    }

    private void write() {
        if (writingSinceNanos.isPresent()) {
            return;
        }
        writingSinceNanos = OptionalLong.of(context.nanos());
        StoreChallenge next = new StoreChallenge(state.storeMarker().orElseThrow(), generation, nextSerial++);
        Tasks.Task<Result.Done> task = () -> {
            context.ports().store().upload(next.name(), OneFile.EMPTY, 0);
            return Result.Done.DONE;
        };
        // A worker waits for it, and the pool for upkeep may be busy with deletions.
        context.ports().tasks().submit(Tasks.Kind.RECOVERY, task, result -> {
            writingSinceNanos = OptionalLong.empty();
            failed = result instanceof Result.Failed;
            Map<Address, Waiter> waiting = new LinkedHashMap<>(waiters);
            waiters.clear();
            if (!failed) {
                written = Optional.of(next);
                waiting.forEach((worker, waiter) -> challenge(worker, waiter.nonce(), waiter.serial()));
                deleteBefore(next);
            }
        });
    }

    /** Otherwise they would pile up while the marker stands still. The last goes with the old markers. */
    private void deleteBefore(StoreChallenge kept) {
        ObjectStore store = context.ports().store();
        Tasks.Task<Result.Done> task = () -> {
            store.deleteAll(store.list(kept.prefix()).stream()
                    .filter(name -> !kept.isMetBy(List.of(name)))
                    .toList());
            return Result.Done.DONE;
        };
        context.ports().tasks().submit(Tasks.Kind.UPKEEP, task, _ -> {});
    }
}
