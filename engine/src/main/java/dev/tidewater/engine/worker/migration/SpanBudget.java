package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.protocol.Settings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Bounds the memory of inherited spans, which stay there until the store has their runs. One worker can be given the ranges of
 * hundreds. Once it is full, only the range that began first goes on bringing its spans, so they still all arrive in the end.
 * If that is a released epoch, so does the first that is at work, since the released one may be kept until those have landed.
 */
public final class SpanBudget {
    /** What one range holds. */
    final class Account {
        private long bytes;
        private boolean frozen;

        long bytes() {
            return bytes;
        }

        void add(byte[] section) {
            bytes += section.length;
            heldBytes += accounts.contains(this) ? section.length : 0;
        }

        boolean isOpen() {
            return accounts.contains(this);
        }

        boolean mayGrow() {
            return isOpen() && (heldBytes < limitBytes || accounts.getFirst() == this || isFirstAtWork());
        }

        private boolean isFirstAtWork() {
            return accounts.stream().filter(it -> !it.frozen).findFirst().orElse(null) == this;
        }

        /** Its epoch has been released. */
        void freeze() {
            frozen = true;
            wakeWaiters();
        }

        void close() {
            if (accounts.remove(this)) {
                heldBytes -= bytes;
                wakeWaiters();
            }
        }

        /** Of any account, or its freezing, since only those can let this one grow again. */
        void afterNextClosing(Runnable action) {
            waiters.add(action);
        }
    }

    private final long limitBytes;
    private final SequencedSet<Account> accounts = new LinkedHashSet<>();
    private List<Runnable> waiters = new ArrayList<>();
    private long heldBytes;

    /** It has room for all that one failed worker can leave. */
    SpanBudget(Settings settings) {
        limitBytes = Math.max(2 * settings.snapshotJournalBytes() + settings.commitBytes(), settings.cacheBytes() / 2);
    }

    Account open() {
        accounts.add(new Account());
        return accounts.getLast();
    }

    private void wakeWaiters() {
        List<Runnable> woken = waiters;
        waiters = new ArrayList<>();
        woken.forEach(Runnable::run);
    }
}
