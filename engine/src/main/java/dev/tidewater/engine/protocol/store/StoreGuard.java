package dev.tidewater.engine.protocol.store;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.StoreChallenge;
import dev.tidewater.engine.protocol.StoreCheck;
import dev.tidewater.engine.protocol.StoreMarker;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's watch on its store. It looks for the job's marker once in each collection interval, even when the node has no
 * other use for the store, so that a store which is wrong, down or slow is named before any range has to wait for it.
 */
public final class StoreGuard {
    private static final Logger LOG = LoggerFactory.getLogger(StoreGuard.class);
    private static final int TIMEOUTS_PER_CALL = 2;

    /** A call is slow only below 1 MB/s. Uploads are paced, but never to less than eight times that. */
    private static final long NANOS_PER_BYTE = 1000;

    private final Ports ports;
    private final Settings settings;
    private final GuardedStore store;
    private final Runnable onProbed;
    private Optional<StoreMarker> found = Optional.empty();
    private Optional<String> failure = Optional.empty();
    private Optional<String> delay = Optional.empty();
    private Optional<String> logged = Optional.empty();
    private boolean probing;
    private long probedNanos;
    private long tickedNanos;
    private long answeredNanos = Long.MIN_VALUE;
    private long answers;

    /** When it last saw that some request had been answered. A probe is several, one after another. */
    private long heardNanos = Long.MIN_VALUE;

    private StoreGuard(Ports outer, Settings settings, Runnable onProbed) {
        this.store = new GuardedStore(outer.store());
        this.ports = outer.withStore(store);
        this.settings = settings;
        this.onProbed = onProbed;
        this.tickedNanos = outer.loop().nanos();
    }

    /** @param onProbed runs whenever {@link #check} has found a marker or a challenge that it had not found before */
    public static StoreGuard start(Ports ports, Settings settings, Runnable onProbed) {
        StoreGuard guard = new StoreGuard(ports, settings, onProbed);
        guard.tick();
        return guard;
    }

    /** With a store that takes uploads and deletions only while it has the marker. */
    public Ports ports() {
        return ports;
    }

    /** From now on the store must have this marker or a later one. Messages can overtake each other, so an older is ignored. */
    public void expect(StoreMarker marker) {
        if (store.expected().filter(known -> known.isAtLeast(marker)).isEmpty()) {
            store.expect(marker);
            probe();
        }
    }

    /** The store must have this challenge or a later one, until the marker is replaced. */
    public void expect(StoreChallenge challenge) {
        if (store.challenge().filter(known -> known.isAtLeast(challenge)).isEmpty()) {
            store.expect(challenge);
            expect(challenge.marker());
            probe();
        }
    }

    /** From now on no upload counts before some challenge has been met. */
    public void requireChallenge() {
        store.requireChallenge();
    }

    /** Throws unless the store is the job's now. It blocks, so it belongs in a task. */
    public void verify() throws IOException {
        store.verifyShared();
    }

    /** How often a leader's store has been exchanged under it. */
    public long exchanges() {
        return store.exchanges();
    }

    /** Says that a leader's workers have the store that it had after so many exchanges. It deletes nothing from any other. */
    public void sharedAt(long exchanges) {
        store.sharedAt(exchanges);
    }

    public boolean isShared() {
        return store.isShared();
    }

    public StoreCheck check() {
        Optional<String> mismatch = store.mismatch();
        return new StoreCheck(
                found,
                mismatch.isPresent(),
                mismatch.map(why -> why + ". Correct --store, or mount it")
                        .or(() -> delay.or(() -> failure).map(why -> "the store " + store.location() + " " + why)),
                store.met(),
                store.disputes());
    }

    /** Whether the marker cannot even be looked for. Unlike a slow upload, that does not depend on how much this node asks. */
    public boolean isUnreachable() {
        return store.mismatch().isEmpty()
                && (failure.isPresent()
                        || (delay.isPresent() && isSilent(ports.loop().nanos())));
    }

    /** Whether the store fails, hangs or is slow. */
    public boolean isTroubled() {
        return store.mismatch().isEmpty() && (failure.isPresent() || delay.isPresent());
    }

    /** Whether the store has answered within the last failure timeout. It is probed more often for as long as this is asked. */
    public boolean answersNow() {
        long now = ports.loop().nanos();
        if (now - probedNanos >= settings.heartbeatInterval().toNanos()) {
            probe();
        }
        return store.expected().isEmpty()
                || store.mismatch().isPresent()
                || answeredNanos > now - settings.failureTimeout().toNanos();
    }

    private boolean isProbeOverdue(long now) {
        return probing
                && now - probedNanos
                        > TIMEOUTS_PER_CALL * settings.failureTimeout().toNanos();
    }

    private boolean isSilent(long now) {
        return isProbeOverdue(now)
                && heardNanos
                        < now - TIMEOUTS_PER_CALL * settings.failureTimeout().toNanos();
    }

    private void tick() {
        long now = ports.loop().nanos();
        heardNanos = store.answers() == answers ? heardNanos : now;
        answers = store.answers();
        Duration interval = settings.heartbeatInterval();
        // If this process was paused, so were its calls.
        if (now - tickedNanos < 2 * interval.toNanos()) {
            delay = findDelay(now);
        } else {
            probedNanos = probing ? now : probedNanos;
            store.calls().forEach(call -> call.firstSeenNanos = OptionalLong.empty());
        }
        tickedNanos = now;
        Optional<String> problem = check().problem();
        if (problem.isPresent() != logged.isPresent() || (store.mismatch().isPresent() && !problem.equals(logged))) {
            problem.ifPresentOrElse(
                    why -> LOG.warn("This node cannot use its store: {}", why),
                    () -> LOG.info("The store {} is the job's, and answers", store.location()));
            logged = problem;
        }
        Duration pause = problem.isPresent() ? interval : settings.collectionInterval();
        if (now - probedNanos >= pause.toNanos() || !found.equals(store.expected())) {
            probe();
        }
        ports.loop().schedule(interval, this::tick);
    }

    private Optional<String> findDelay(long now) {
        long patienceNanos = TIMEOUTS_PER_CALL * settings.failureTimeout().toNanos();
        Optional<String> slow = Optional.empty();
        for (GuardedStore.Call call : store.calls()) {
            if (call.firstSeenNanos.isEmpty()) {
                call.firstSeenNanos = OptionalLong.of(now);
            } else if (now - call.firstSeenNanos.getAsLong() > patienceNanos + call.bytes * NANOS_PER_BYTE) {
                slow = Optional.of("is slow or hangs: " + call.what + " is overdue");
            }
        }
        if (isProbeOverdue(now)) {
            return Optional.of(
                    isSilent(now)
                            ? "does not answer"
                            : "is slow: it answers, but the look for the job's marker is overdue");
        }
        return slow;
    }

    private void probe() {
        if (probing || store.expected().isEmpty()) {
            return;
        }
        probing = true;
        probedNanos = ports.loop().nanos();
        Optional<StoreChallenge> challenge = store.challenge();
        Optional<StoreChallenge> met = store.met();
        // The pool for upkeep may be full of uploads, and its threads are the first to starve on a busy machine.
        ports.tasks().submit(Tasks.Kind.RECOVERY, store::verify, result -> {
            probing = false;
            switch (result) {
                case Result.Ok<StoreMarker>(StoreMarker marker) -> {
                    boolean isNews = !found.equals(Optional.of(marker)) || !met.equals(store.met());
                    found = Optional.of(marker);
                    answeredNanos = ports.loop().nanos();
                    failure = Optional.empty();
                    if (isNews) {
                        onProbed.run();
                    }
                }
                case Result.Failed<StoreMarker> failed ->
                    failure = Optional.of(
                            "fails: " + failed.detail().replaceAll("n\\d+\\.g\\d+|g\\d+\\.n\\d+\\.m\\d+", "*"));
            }
            if (!challenge.equals(store.challenge()) && !store.challenge().equals(store.met())) {
                probe();
            }
        });
    }
}
