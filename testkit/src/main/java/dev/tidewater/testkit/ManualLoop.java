package dev.tidewater.testkit;

import dev.tidewater.engine.port.Coroutine;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import java.io.IOException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Runs every node's actions and tasks on the test's thread. Its two clocks are independent. The engine's own intervals go
 * by one that leaps from action to action, while the time of day, which is all that a job sees, moves only when the test
 * says so. A week therefore passes without a week's heartbeats.
 */
final class ManualLoop implements Loop, Tasks {
    /** Keeps an action that reschedules itself at once from stopping time. */
    private static final long TURN_NANOS = 1_000;

    private record Action(long dueNanos, long order, Runnable body) {}

    private final PriorityQueue<Action> actions =
            new PriorityQueue<>(Comparator.comparingLong(Action::dueNanos).thenComparingLong(Action::order));
    private long nanos;
    private long scheduled;
    private long wallMillis;

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long jobNanos() {
        return wallMillis * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return wallMillis;
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        actions.add(new Action(nanos + Math.max(delayNanos, 0) + TURN_NANOS, scheduled++, action));
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        schedule(0, () -> then.accept(attempt(task)));
    }

    @Override
    public Coroutine coroutine(Runnable code) {
        Thread own = Thread.currentThread();
        return Coroutine.plain(code, () -> own.equals(Thread.currentThread()));
    }

    void setWallMillis(long millis) {
        wallMillis = millis;
    }

    /** Lets the engine's clock run on while no node does anything. */
    void standStill(long millis) {
        nanos += millis * 1_000_000;
    }

    /** There is always a next action, if only a heartbeat. */
    void step() {
        Action next = actions.remove();
        nanos = Math.max(nanos, next.dueNanos());
        next.body().run();
    }

    private static <T> Result<T> attempt(Task<T> task) {
        try {
            return Result.ok(task.run());
        } catch (IOException e) {
            return Result.failed(Result.Fault.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }
}
