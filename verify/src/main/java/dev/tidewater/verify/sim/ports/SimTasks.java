package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Runs each task in one step at some later time, and answers later still: the later, the more it used the store. */
public final class SimTasks implements Tasks {
    /** As in the real pools for recovery and upkeep. */
    private static final int THREADS_OF_A_KIND = 16;

    private final World world;
    private final SimLoop loop;
    private final SimStore.Session store;
    private final SimDisk disk;
    private final Map<Kind, Integer> hungThreads = new EnumMap<>(Kind.class);

    public SimTasks(World world, SimLoop loop, SimStore.Session store, SimDisk disk) {
        this.disk = disk;
        this.world = world;
        this.loop = loop;
        this.store = store;
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        if (hungThreads.getOrDefault(kind, 0) >= THREADS_OF_A_KIND) {
            store.afterTheHang(() -> submit(kind, task, then));
            return;
        }
        Runnable run = () -> {
            Result<T> result = attempt(task);
            long storeNanos = store.takeNanosSpent();
            Runnable answer = () -> loop.runAfter(delayNanos(kind) + storeNanos, () -> then.accept(result));
            if (storeNanos > 0 && store.hangs()) {
                hungThreads.merge(kind, 1, Integer::sum);
                store.afterTheHang(() -> {
                    hungThreads.clear();
                    answer.run();
                });
            } else {
                answer.run();
            }
        };
        world.timeline()
                .after(
                        delayNanos(kind),
                        () -> disk.whenReady(() -> {
                            if (kind == Kind.CHECKUP) {
                                loop.runBeside(run);
                            } else {
                                loop.run(run);
                            }
                        }));
    }

    /** Most replies are quick. Some are failures, and some never come. */
    @Override
    public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
        if (world.dice().chance(0.01) || world.weather().strikes(Mishap.TASK_LATE)) {
            world.coverage().reached(Situation.SERVICE_TIMED_OUT);
            loop.runAfter(timeout.toNanos(), () -> then.accept(ServiceReply.failed(new TimeoutException())));
            return;
        }
        boolean fails = world.dice().chance(0.05);
        if (fails) {
            world.coverage().reached(Situation.SERVICE_FAILED);
        }
        loop.runAfter(
                world.weather().strikes(Mishap.SERVICE_SLOW)
                        ? timeout.toNanos() * 9 / 10
                        : world.dice().spread(50 * Timeline.MICROS, 20 * Timeline.MILLIS),
                () -> then.accept(fails ? ServiceReply.failed(new IOException("refused")) : ServiceReply.of(request)));
    }

    private static <T> Result<T> attempt(Task<T> task) {
        try {
            return Result.ok(task.run());
        } catch (IOException e) {
            return Result.failed(Result.Fault.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    private long delayNanos(Kind kind) {
        if (world.weather().strikes(Mishap.TASK_LATE)) {
            return world.longDelayNanos();
        }
        long most = switch (kind) {
            case LOCAL_READ, REMOTE_READ, CHECKUP -> Timeline.MILLIS;
            case RECOVERY, LOCAL_WORK, UPKEEP, COPY -> 15 * Timeline.MILLIS;
            case MERGE -> 150 * Timeline.MILLIS;
            case LONG_MERGE -> 600 * Timeline.MILLIS;
        };
        return kind == Kind.CHECKUP ? most : world.dice().uniform(10 * Timeline.MICROS, most);
    }
}
