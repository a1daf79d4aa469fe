package dev.tidewater.engine.worker.state;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps the large copies of state that a worker's waiting calls are making, as for {@code entries()}, from growing side by
 * side. Once they are over a limit together, only the call that began first may load more.
 */
public final class ParkedCopies {
    /** Smaller copies never wait. */
    public static final int LARGE_BYTES = 256 << 10;

    /** A call that has not asked for this long is held up by something else, which may in turn wait for those behind it. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private record Copy(long bytes, long askedNanos) {}

    private final long maxBytes;

    /** By call, the oldest first. */
    private final Map<Object, Copy> copies = new LinkedHashMap<>();

    private long bytes;

    public ParkedCopies(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** A call that is refused keeps its place by asking again soon. */
    public boolean mayGrow(Object call, long copiedBytes, long nowNanos) {
        Copy before = copies.put(call, new Copy(copiedBytes, nowNanos));
        bytes += copiedBytes - (before == null ? 0 : before.bytes());
        return bytes <= maxBytes || firstUnderWay(nowNanos).equals(call);
    }

    public void release(Object call) {
        Copy copy = copies.isEmpty() ? null : copies.remove(call);
        bytes -= copy == null ? 0 : copy.bytes();
    }

    private Object firstUnderWay(long nowNanos) {
        return copies.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue().askedNanos() < PATIENCE_NANOS)
                .findFirst()
                .orElseThrow()
                .getKey();
    }
}
