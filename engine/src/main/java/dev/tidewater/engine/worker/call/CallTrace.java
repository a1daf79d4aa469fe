package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.LastCall;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Keeps the call that is running in memory that outlasts the process, such as a mapped file. A JVM whose heap is exhausted
 * ends with no word to anybody, so it is the next process with that memory which says where.
 */
public final class CallTrace {
    public static final int BYTES = 40;

    static final int RECORD = 1;
    static final int TIMESTAMP = 2;
    static final int TIMER = 3;
    static final int VIEW = 4;

    /** Added to a kind. */
    static final int AHEAD = 8;

    /** Added to a kind too. */
    private static final int EXHAUSTED = 16;

    private static final int KIND_AT = 0;
    private static final int PARTITION_AT = 4;
    private static final int WHICH_AT = 8;
    private static final int EPOCH_AT = 16;
    private static final int INSTANCE_AT = 24;
    private static final int BUILD_AT = 28;
    private static final int NONCE_AT = 32;

    private final ByteBuffer memory;

    public CallTrace(ByteBuffer memory) {
        this.memory = memory;
    }

    /** Says that the last process ran out of memory, where it may otherwise have been killed. */
    public void markExhausted() {
        memory.putInt(KIND_AT, memory.getInt(KIND_AT) | EXHAUSTED);
    }

    /** That of the term which ran the last call. It names that death, however many later processes report it. */
    public long nonce() {
        return memory.getLong(NONCE_AT);
    }

    /** The call in which the last process ended, if that had the same code. */
    public Optional<LastCall> lastCall(String build) {
        int kind = memory.getInt(KIND_AT) & ~(AHEAD | EXHAUSTED);
        if (kind < RECORD || kind > VIEW || memory.getInt(BUILD_AT) != build.hashCode()) {
            return Optional.empty();
        }
        long which = memory.getLong(WHICH_AT);
        String name = switch (kind) {
            case TIMER -> CallSite.nameOfTimer(which);
            case VIEW -> CallSite.nameOfView(which);
            default -> "";
        };
        return Optional.of(new LastCall(
                memory.getInt(INSTANCE_AT),
                build,
                memory.getInt(PARTITION_AT),
                name.isEmpty() ? which : -1,
                name,
                kind == TIMESTAMP,
                (memory.getInt(KIND_AT) & AHEAD) != 0,
                new Epoch(memory.getLong(EPOCH_AT)),
                (memory.getInt(KIND_AT) & EXHAUSTED) != 0));
    }

    public void beginTerm(String instance, String build, long nonce) {
        leave();
        memory.putInt(INSTANCE_AT, instance.hashCode())
                .putInt(BUILD_AT, build.hashCode())
                .putLong(NONCE_AT, nonce);
    }

    public void onGranted(Epoch newest) {
        memory.putLong(EPOCH_AT, newest.number());
    }

    /** @param which a record's offset, or the hash of a timer or of a key that is read */
    void enter(int kind, int partition, long which) {
        memory.putInt(PARTITION_AT, partition).putLong(WHICH_AT, which).putInt(KIND_AT, kind);
    }

    public void leave() {
        memory.putInt(KIND_AT, 0);
    }
}
