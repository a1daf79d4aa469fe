package dev.tidewater.adapters.runtime;

import dev.tidewater.engine.port.Coroutine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Coroutines on virtual threads, for one loop. The loop and a call's thread hand a turn back and forth, so only one of them
 * runs at a time. A thread whose call has ended takes the next, so calls that never suspend all share one.
 */
final class VirtualThreads {
    /** How long either side spins for its turn before it parks. Most calls, and most gaps between calls, are shorter. */
    private static final long SPIN_NANOS = Long.getLong("tidewater.spin-nanos", 20_000);

    private static final @Nullable HeldMonitors MONITORS = findMonitors();

    private final Deque<Runner> idle = new ArrayDeque<>();

    Coroutine of(Runnable code) {
        Runner runner = idle.isEmpty() ? newRunner() : idle.pop();
        runner.code = code;
        return runner;
    }

    private Runner newRunner() {
        Runner runner = new Runner();
        runner.thread.start();
        return runner;
    }

    private static @Nullable HeldMonitors findMonitors() {
        try {
            return HeldMonitors.above(Runner.class).orElse(null);
        } catch (ReflectiveOperationException e) {
            return null;
        }
    }

    private final class Runner implements Coroutine {
        private final Thread loop = Thread.currentThread();
        private final Thread thread = Thread.ofVirtual().unstarted(this::runCalls);
        private volatile Thread turn = loop;
        private @Nullable Runnable code;
        private @Nullable Throwable thrown;

        @Override
        public void run() {
            handOver(thread, loop, SPIN_NANOS);
            if (thrown != null) {
                throw new IllegalStateException(thrown);
            }
            if (code == null) {
                idle.push(this);
            }
        }

        /** A call that wanted a suspended call's monitor would never give the turn back. */
        @Override
        public boolean suspend() {
            if (MONITORS == null || MONITORS.areFound()) {
                return false;
            }
            handOver(loop, thread, 0);
            return true;
        }

        @SuppressWarnings("NullAway") // It is given its turn only with code to run.
        private void runCalls() {
            await(thread, SPIN_NANOS);
            while (true) {
                try {
                    code.run();
                } catch (Throwable e) {
                    thrown = e;
                }
                code = null;
                handOver(loop, thread, SPIN_NANOS);
            }
        }

        private void handOver(Thread other, Thread self, long spinNanos) {
            turn = other;
            LockSupport.unpark(other);
            await(self, spinNanos);
        }

        private void await(Thread self, long spinNanos) {
            long startNanos = System.nanoTime();
            while (!self.equals(turn)) {
                if (System.nanoTime() - startNanos < spinNanos) {
                    Thread.onSpinWait();
                } else {
                    LockSupport.park(this);
                }
            }
        }
    }
}
