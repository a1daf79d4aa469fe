package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * A view is found too large only once all of it has been loaded, which may take longer than any reader waits. So a few go on loading
 * with no reader, and their refusals are kept for the next.
 */
final class LargeViews {
    /** How long a view may load with no reader, and how long its refusal is kept. */
    static final Duration LIFETIME = Duration.ofMinutes(2);

    private static final int MAX_LOADING = 4;
    private static final int MAX_REFUSALS = 64;

    private record Key(String stage, ByteBuffer bytes) {
        static Key of(Request.Read read) {
            return new Key(read.stage(), ByteBuffer.wrap(read.key()));
        }
    }

    private record Refusal(String why, long nanos) {}

    private final Loop loop;
    private final Set<Key> loading = new HashSet<>();
    private final SequencedMap<Key, Refusal> refusals = new LinkedHashMap<>();

    LargeViews(Loop loop) {
        this.loop = loop;
    }

    /** Returns whether a read may go on with no reader. If so, {@link #onStopped} must follow. */
    boolean admit(Request.Read read) {
        return read.cells().isEmpty() && loading.size() < MAX_LOADING && loading.add(Key.of(read));
    }

    void onStopped(Request.Read read) {
        loading.remove(Key.of(read));
    }

    void onRefused(Request.Read read, String why) {
        if (read.cells().isEmpty()) {
            refusals.putLast(Key.of(read), new Refusal(why, loop.nanos()));
            if (refusals.size() > MAX_REFUSALS) {
                refusals.pollFirstEntry();
            }
        }
    }

    void onAnswered(Request.Read read) {
        if (read.cells().isEmpty() && !refusals.isEmpty()) {
            refusals.remove(Key.of(read));
        }
    }

    /** Why the last view of this key was refused, if that was lately. The key may have shrunk since. */
    Optional<String> recentRefusal(Request.Read read) {
        return Optional.ofNullable(read.cells().isEmpty() ? refusals.get(Key.of(read)) : null)
                .filter(refusal -> loop.nanos() - refusal.nanos() < LIFETIME.toNanos())
                .map(Refusal::why);
    }
}
