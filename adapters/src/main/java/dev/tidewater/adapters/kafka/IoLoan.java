package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lends the I/O thread's work to a loop that is mostly idle, which then sleeps in Kafka's selector. A commit otherwise crosses
 * between the two threads six times, and each crossing wakes a core whose caches have gone cold.
 *
 * <p>The work goes back to its own thread when it may block or take long, when the loop has no time to spare, and when the loop
 * is stuck in an action. Only the holder of the lock does the work. See journal/decisions/io-on-the-loop.md.
 */
final class IoLoan implements EventLoop.Sleeper {
    /** What is lent. */
    interface Work {
        /** Makes the requests that are due. Returns false, and leaves the rest, if that could block or take long. */
        boolean sendIfQuick();

        boolean hasCalls();

        /** Waits for the sockets, and posts the answers to the loop. */
        void receive(long mostMillis);

        /** May be called on any thread. */
        void wakeUp();
    }

    private static final long CALM_NANOS = Duration.ofMillis(500).toNanos();
    private static final double CALM_IDLE_SHARE = 0.6;
    private static final long LONGEST_BUSY_NANOS = Duration.ofMillis(20).toNanos();
    private static final long WATCH_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MILLI_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final Thread owner;
    private final Work work;
    private final ReentrantLock lock = new ReentrantLock();
    private volatile boolean lent;
    private volatile boolean ended;

    // Guarded by the lock.
    private long turnNanos;
    private long sleptNanos;

    // The owner's.
    private long periodStartNanos;
    private long idleAtStartNanos;

    IoLoan(EventLoop loop, Thread owner, Work work) {
        this.loop = loop;
        this.owner = owner;
        this.work = work;
        beginPeriod();
    }

    /** Called by the owner between two turns of the work. Returns when the work is the owner's again. */
    void lendIfCalm() {
        long elapsedNanos = loop.nanos() - periodStartNanos;
        if (elapsedNanos < CALM_NANOS) {
            return;
        }
        if (loop.idleNanos() - idleAtStartNanos >= CALM_IDLE_SHARE * (double) elapsedNanos) {
            lend();
        }
        beginPeriod();
    }

    /** Whether the calling thread will take a turn before it next sleeps, so that a new call need wake nobody. */
    boolean isWithCaller() {
        return lent && loop.isCurrent();
    }

    /** Has the owner take the work back for good. May be called on any thread. */
    void end() {
        ended = true;
        LockSupport.unpark(owner);
    }

    @Override
    public void sleep(long mostNanos) {
        lock.lock();
        try {
            if (lent && (ended || !takeTurn(mostNanos))) {
                giveBack();
                LockSupport.unpark(owner);
            }
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void wakeUp() {
        work.wakeUp();
    }

    /** Returns whether the loop may keep the work. */
    private boolean takeTurn(long mostNanos) {
        long now = loop.nanos();
        if (now - sleptNanos > LONGEST_BUSY_NANOS) {
            return false;
        }
        if (mostNanos == 0 && now - turnNanos < MILLI_NANOS && !work.hasCalls()) {
            return true;
        }
        if (!work.sendIfQuick()) {
            return false;
        }
        long leftNanos = work.hasCalls() ? 0 : Math.max(0, mostNanos - (loop.nanos() - now));
        work.receive(Math.ceilDiv(leftNanos, MILLI_NANOS));
        turnNanos = loop.nanos();
        sleptNanos = leftNanos > 0 ? turnNanos : sleptNanos;
        return true;
    }

    private void lend() {
        lock.lock();
        try {
            turnNanos = loop.nanos();
            sleptNanos = turnNanos;
            lent = loop.addSleeper(this);
        } finally {
            lock.unlock();
        }
        // It may be asleep in the old way.
        loop.execute(() -> {});
        while (lent) {
            LockSupport.parkNanos(this, WATCH_NANOS);
            takeBackIfNeglected();
        }
    }

    private void giveBack() {
        loop.removeSleeper(this);
        lent = false;
    }

    private void takeBackIfNeglected() {
        if (lock.tryLock()) {
            try {
                if (ended || loop.nanos() - turnNanos > LONGEST_BUSY_NANOS) {
                    giveBack();
                }
            } finally {
                lock.unlock();
            }
        }
    }

    private void beginPeriod() {
        periodStartNanos = loop.nanos();
        idleAtStartNanos = loop.idleNanos();
    }
}
