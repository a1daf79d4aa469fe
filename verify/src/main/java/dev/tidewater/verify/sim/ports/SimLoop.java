package dev.tidewater.verify.sim.ports;

import dev.tidewater.adapters.runtime.Continuations;
import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.ProcessorTime;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * One life of a process. All that it does and hears passes through here, so it can be killed or paused between any two
 * calls to a port: what it sends afterwards is dropped, or held until it wakes.
 */
public final class SimLoop implements Loop {
    /**
     * Thrown by a job in place of never returning. This is the one kind of error that the engine passes on, so it stays as it
     * was inside the call.
     */
    public static final class Hang extends OutOfMemoryError {
        private static final long serialVersionUID = 1L;

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    /** Keeps a process that reschedules itself at once from stopping time. */
    private static final long TURN_NANOS = 20 * Timeline.MICROS;

    private static final long STARVED_NANOS = 200 * Timeline.MILLIS;
    private static final long MAX_LEAD_NANOS = 5 * Timeline.MILLIS;

    private final World world;
    private final String host;
    private final long nanosOrigin;

    /** What each look at the clock adds to it. Steps take no time, so no step would otherwise meet its deadline. */
    private final long readingNanos;

    private final Queue<Runnable> heldTimers = new ArrayDeque<>();
    private final Queue<Runnable> heldTraffic = new ArrayDeque<>();
    private final Queue<Runnable> heldBeside = new ArrayDeque<>();
    private double oddsOfPinning;
    private int pinnedCalls;
    private long clockNanos;
    private long spentUntilNanos = Long.MIN_VALUE;
    private long wallSkewMillis;
    private int pauses;
    private long pausedAtNanos;
    private long deniedNanos;
    private long usedNanos;
    private long withheldNanos;
    private double withheldShare;
    private int longCalls;
    private long idleNanos;
    private long ranNanos;
    private long countedUntilNanos;
    private boolean onAnotherThread;
    private int suspensions;
    private long suspendedAtNanos;
    private long suspendedForNanos;
    private boolean alive = true;

    public SimLoop(World world, String host) {
        this.world = world;
        this.host = host;
        // As with System.nanoTime(), only differences mean anything.
        this.nanosOrigin = world.dice().uniform(-1_000_000 * Timeline.SECONDS, 1_000_000 * Timeline.SECONDS);
        this.readingNanos = world.dice().spread(Timeline.MICROS, 600 * Timeline.MICROS);
        this.oddsOfPinning = world.dice().chance(0.1) ? 1 : 0.05;
        this.countedUntilNanos = steadyNanos();
    }

    @Override
    public long nanos() {
        long now = Math.max(steadyNanos(), spentUntilNanos);
        clockNanos = Math.clamp(clockNanos + readingNanos, now, now + MAX_LEAD_NANOS);
        return nanosOrigin + clockNanos;
    }

    /** Steps take no time, so it is idle unless it is paused or a call {@linkplain #occupy occupies} it. */
    @Override
    public long idleNanos() {
        countTime();
        return idleNanos;
    }

    /** Like the clock, it shows at once what this turn has {@linkplain #spend spent}. */
    @Override
    public long cpuNanos() {
        countTime();
        return ranNanos + Math.max(spentUntilNanos, countedUntilNanos) - countedUntilNanos;
    }

    /** Comes before each change to what keeps the engine's thread. */
    private void countTime() {
        long passedNanos = steadyNanos() - countedUntilNanos;
        countedUntilNanos += passedNanos;
        idleNanos += pauses == 0 && longCalls == 0 ? passedNanos : 0;
        ranNanos += pauses == 0 && longCalls > 0 ? passedNanos : 0;
    }

    /** Only a pause denies it the processor, and only its own background work uses any. */
    @Override
    public ProcessorTime processorTime() {
        return new ProcessorTime(deniedNanos, usedNanos, withheldNanos);
    }

    /** Some calls cannot be suspended, as under a native frame, and in some processes none can. Some had rather be repeated. */
    @Override
    public Coroutine coroutine(Runnable code) {
        if (!Continuations.areAvailable()) {
            throw new IllegalStateException("the simulator needs the JVM options " + Continuations.JVM_OPTIONS);
        }
        if (!world.dice().chance(oddsOfPinning)) {
            return Continuations.ofTrusted(code);
        }
        boolean isShort = oddsOfPinning < 1 && pinnedCalls++ % 2 == 0;
        return isShort ? new ShortCoroutine(Coroutine.plain(code)) : Coroutine.plain(code);
    }

    public void letEveryCallSuspend() {
        oddsOfPinning = 0;
    }

    @Override
    public long wallMillis() {
        return world.timeline().wallMillis() + wallSkewMillis;
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        runAt(steadyNanos() + Math.max(delayNanos, 0) + TURN_NANOS, action);
    }

    /** A timer does not count the time for which the machine was suspended. */
    private void runAt(long dueNanos, Runnable action) {
        Runnable ifDue = () -> {
            if (steadyNanos() < dueNanos) {
                runAt(dueNanos, action);
            } else {
                action.run();
            }
        };
        world.timeline().after(dueNanos - steadyNanos(), () -> runOrHold(ifDue, heldTimers));
    }

    private long steadyNanos() {
        return (suspensions > 0 ? suspendedAtNanos : world.timeline().now()) - suspendedForNanos;
    }

    /** Runs something in this process now, if it can run. */
    public void run(Runnable action) {
        runOrHold(action, heldTraffic);
    }

    public void runAfter(long delayNanos, Runnable action) {
        world.timeline().after(delayNanos, () -> run(action));
    }

    private void runOrHold(Runnable action, Queue<Runnable> held) {
        if (!alive) {
            return;
        }
        if (!canRun()) {
            held.add(action);
            return;
        }
        world.timeline().speaker(host);
        try {
            action.run();
        } catch (Hang _) {
            countTime();
            longCalls++;
        }
    }

    private boolean canRun() {
        return pauses == 0 && (longCalls == 0 || onAnotherThread);
    }

    /** Runs something on another of the process's threads, which a pause stops but a long call does not. */
    public void runBeside(Runnable action) {
        onAnotherThread = true;
        runOrHold(action, heldBeside);
        onAnotherThread = false;
    }

    /** Keeps the engine's thread for so long, as the call that it is in would by being slow. */
    public void occupy(long nanos) {
        countTime();
        longCalls++;
        world.timeline().after(nanos, () -> {
            countTime();
            longCalls--;
            runHeld();
        });
    }

    /** Like {@link #occupy}, but calls in one turn add up, and the engine's clock shows that the time has passed. */
    public void spend(long nanos) {
        long lostNanos = Math.round(nanos * withheldShare / (1 - withheldShare));
        withheldNanos += lostNanos;
        spentUntilNanos = Math.max(spentUntilNanos, steadyNanos()) + nanos + lostNanos;
        occupy(spentUntilNanos - steadyNanos());
    }

    /** From now on its host takes this share of the time that it {@linkplain #spend spends}, in slices too short to be pauses. */
    public void withhold(double share) {
        withheldShare = share;
    }

    /** Returns what wakes the process. */
    public Runnable pause() {
        countTime();
        if (pauses++ == 0) {
            pausedAtNanos = steadyNanos();
        }
        return this::resume;
    }

    /**
     * Lets the engine run for a hundredth of the time. Returns what ends that.
     *
     * @param byItsOwnThreads whether the rest goes to this process's compiler or collector, and not to a neighbour
     */
    public Runnable starve(boolean byItsOwnThreads) {
        boolean[] ended = {false};
        stutter(byItsOwnThreads, () -> ended[0]);
        return () -> ended[0] = true;
    }

    private void stutter(boolean byItsOwnThreads, BooleanSupplier ended) {
        if (alive && !ended.getAsBoolean()) {
            Runnable wake = pause();
            usedNanos += byItsOwnThreads ? STARVED_NANOS : 0;
            world.timeline().after(STARVED_NANOS, wake);
            world.timeline().after(STARVED_NANOS * 101 / 100, () -> stutter(byItsOwnThreads, ended));
        }
    }

    /** A pause of the whole machine, in which the monotonic clock stands still. Returns what wakes it. */
    public Runnable suspend() {
        world.coverage().reached(Situation.MACHINE_SUSPENDED);
        if (suspensions++ == 0) {
            suspendedAtNanos = world.timeline().now();
        }
        Runnable wake = pause();
        return () -> {
            if (--suspensions == 0) {
                suspendedForNanos += world.timeline().now() - suspendedAtNanos;
            }
            wake.run();
        };
    }

    /** A suspension in which the time of day stands still too, so that nothing in the process can tell. */
    public Runnable freezeWithItsClocks() {
        long frozenAtMillis = world.timeline().wallMillis();
        Runnable wake = suspend();
        return () -> {
            wallSkewMillis -= world.timeline().wallMillis() - frozenAtMillis;
            wake.run();
        };
    }

    private void resume() {
        countTime();
        if (--pauses == 0) {
            deniedNanos += steadyNanos() - pausedAtNanos;
        }
        while (pauses == 0 && !heldBeside.isEmpty()) {
            runBeside(heldBeside.remove());
        }
        runHeld();
    }

    /** The threads of a process wake in no particular order, so overdue timers may or may not see what came meanwhile. */
    private void runHeld() {
        double timersFirst = world.dice().below(3) / 2.0;
        while (alive && canRun() && !(heldTimers.isEmpty() && heldTraffic.isEmpty())) {
            boolean timer = heldTraffic.isEmpty()
                    || (!heldTimers.isEmpty() && world.dice().chance(timersFirst));
            run((timer ? heldTimers : heldTraffic).remove());
        }
    }

    public void kill() {
        alive = false;
        heldTimers.clear();
        heldTraffic.clear();
        heldBeside.clear();
    }

    public void setWallSkewMillis(long skew) {
        wallSkewMillis = skew;
    }

    /** Whether its operating system runs, as it does while only the process is paused. */
    boolean hasKernel() {
        return alive && suspensions == 0;
    }

    public boolean alive() {
        return alive;
    }

    public String host() {
        return host;
    }
}
