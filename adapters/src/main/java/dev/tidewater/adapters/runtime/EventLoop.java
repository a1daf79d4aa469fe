package dev.tidewater.adapters.runtime;

import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.ProcessorTime;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The engine's thread. It takes turns between <em>mail</em>, which any thread may post with {@link #execute}, and its
 * own timers, so that neither can starve the other.
 *
 * <p>The mailbox has no limit of its own, because all mail is either the answer to a call that the engine made or comes
 * from an adapter that bounds what it posts.
 */
public final class EventLoop implements Loop, Executor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long TIMER_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long LONGEST_DELAY_NANOS = Long.MAX_VALUE / 2;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private record Timer(long dueNanos, long number, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            int byTime = Long.compare(dueNanos, other.dueNanos);
            return byTime != 0 ? byTime : Long.compare(number, other.number);
        }
    }

    private final Queue<Runnable> mail = new MpscUnboundedAtomicArrayQueue<>(1024);
    private final Queue<Timer> timers = new PriorityQueue<>();
    private final long originNanos = System.nanoTime();
    private final Consumer<Throwable> onCrash;
    private final Thread thread;
    private final ProcessorMeter processor = new ProcessorMeter();

    /** To find it takes ten times as long as to read a thread's time. */
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

    private final ShortRuns shortRuns = new ShortRuns(System::nanoTime);
    private long timersScheduled;
    private long actionStartNanos;
    private volatile long idleNanos;
    private volatile boolean parked;
    private volatile boolean stopped;

    /** Starts the thread. If an action throws, nothing further runs, and {@code onCrash} hears of it on that thread. */
    public EventLoop(String threadName, Consumer<Throwable> onCrash) {
        this.onCrash = onCrash;
        this.thread = Thread.ofPlatform().name(threadName).daemon(false).unstarted(this::runUntilStopped);
        thread.start();
    }

    @Override
    public long nanos() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public long idleNanos() {
        return idleNanos;
    }

    @Override
    public long cpuNanos() {
        return threads.getCurrentThreadCpuTime();
    }

    @Override
    public long outsideCpuNanos() {
        return processor.readOutsideNanos();
    }

    @Override
    public ProcessorTime processorTime() {
        return processor.read();
    }

    @Override
    public Coroutine coroutine(Runnable code) {
        return Continuations.of(code, shortRuns.begin());
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long phaseNanos(long periodNanos) {
        return Math.floorMod(ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()), periodNanos);
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        long dueNanos = nanos() + Math.clamp(delayNanos, 0, LONGEST_DELAY_NANOS);
        if (isCurrent()) {
            addTimer(dueNanos, action);
        } else {
            execute(() -> addTimer(dueNanos, action));
        }
    }

    /** Posts mail from any thread. Mail for a loop that has stopped is dropped. */
    @Override
    public void execute(Runnable action) {
        if (stopped) {
            return;
        }
        mail.add(action);
        if (parked) {
            LockSupport.unpark(thread);
        }
    }

    /** Stops after the action in hand. Waiting mail and timers never run. */
    @Override
    public void close() {
        stopped = true;
        processor.close();
        LockSupport.unpark(thread);
        try {
            if (!isCurrent() && !thread.join(CLOSE_TIMEOUT)) {
                LOG.warn("Thread {} is stuck in an action and did not stop", thread.getName());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isCurrent() {
        return Thread.currentThread().equals(thread);
    }

    private void addTimer(long dueNanos, Runnable action) {
        timers.add(new Timer(dueNanos, timersScheduled++, action));
    }

    private void runUntilStopped() {
        try {
            while (!stopped) {
                // Choosing the timers before the mail is what puts each behind all mail posted before it fell due.
                long turnNanos = nanos();
                long timersBeforeTurn = timersScheduled;
                actionStartNanos = turnNanos;
                runWaitingMail();
                runTimers(turnNanos, timersBeforeTurn);
                parkIfIdle();
            }
        } catch (Throwable crash) {
            stopped = true;
            onCrash.accept(crash);
        }
    }

    private void runWaitingMail() {
        for (int left = mail.size(); left > 0 && !stopped; left--) {
            run(mail.remove());
        }
    }

    private void runTimers(long dueByNanos, long numberedBelow) {
        long turnEndNanos = actionStartNanos + TIMER_TURN_NANOS;
        while (!stopped && actionStartNanos < turnEndNanos) {
            Timer next = timers.peek();
            if (next == null || next.dueNanos() > dueByNanos || next.number() >= numberedBelow) {
                return;
            }
            run(timers.remove().action());
        }
    }

    private void run(Runnable action) {
        action.run();
        long endNanos = nanos();
        long tookNanos = endNanos - actionStartNanos;
        actionStartNanos = endNanos;
        if (tookNanos > STALL_NANOS) {
            LOG.warn(
                    "Thread {} stalled for {} ms in {}; look for a slow job function, a long GC pause or a starved CPU",
                    thread.getName(),
                    TimeUnit.NANOSECONDS.toMillis(tookNanos),
                    action.getClass().getNestHost().getSimpleName());
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes.
    private void parkIfIdle() {
        Timer next = timers.peek();
        long parkNanos = next == null ? LONGEST_DELAY_NANOS : next.dueNanos() - actionStartNanos;
        if (parkNanos <= 0) {
            return;
        }
        // A poster adds mail and then reads the flag. We do the reverse, so one of us sees the other.
        parked = true;
        if (mail.isEmpty() && !stopped) {
            // An interrupt left by a job's function would turn every park into a spin.
            Thread.interrupted();
            LockSupport.parkNanos(this, parkNanos);
            // Whatever it overslept was a wait for a core.
            idleNanos += Math.min(parkNanos, nanos() - actionStartNanos);
        }
        parked = false;
    }
}
