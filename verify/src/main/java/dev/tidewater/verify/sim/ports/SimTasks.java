package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.util.function.Consumer;

/** Runs each task in one step at some later time, and answers later still: the later, the more it used the store. */
public final class SimTasks implements Tasks {
    private final World world;
    private final SimLoop loop;
    private final SimStore.Session store;

    public SimTasks(World world, SimLoop loop, SimStore.Session store) {
        this.world = world;
        this.loop = loop;
        this.store = store;
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        loop.runAfter(delayNanos(kind), () -> {
            Result<T> result = attempt(task);
            loop.runAfter(delayNanos(kind) + store.takeNanosSpent(), () -> then.accept(result));
        });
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
            case LOCAL_READ, REMOTE_READ -> Timeline.MILLIS;
            case RECOVERY, UPKEEP -> 15 * Timeline.MILLIS;
            case MERGE -> 150 * Timeline.MILLIS;
            case LONG_MERGE -> 600 * Timeline.MILLIS;
        };
        return world.dice().uniform(10 * Timeline.MICROS, most);
    }
}
