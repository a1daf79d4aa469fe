package dev.tidewater.verify.sim.faults;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Ledger;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes some of the workers' calls hang. Nothing fails, so no part of the engine has an error to report. */
public final class Freezer {
    /** What hangs. */
    public enum Victim {
        /** Reads of the input. */
        INPUT,
        /** All that touches the disk or the store. */
        TASKS
    }

    private final List<Runnable> heldBack = new ArrayList<>();
    private @Nullable Victim frozen;

    public Freezer(Cluster cluster) {
        cluster.tap((machine, ports) -> machine.workerId() == null ? ports : tap(ports));
    }

    /** Returns what ends it. */
    public Runnable freeze(Victim victim) {
        frozen = victim;
        return () -> {
            frozen = null;
            heldBack.forEach(Runnable::run);
            heldBack.clear();
        };
    }

    private Ports tap(Ports ports) {
        Log log = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, arguments) -> {
                    boolean isRead = method.getName().startsWith("read")
                            && ((Partition) arguments[0]).topic().equals(Ledger.INPUT);
                    if (!isRead) {
                        return method.invoke(ports.log(), arguments);
                    }
                    @SuppressWarnings("unchecked")
                    Consumer<Object> then = (Consumer<Object>) arguments[arguments.length - 1];
                    arguments[arguments.length - 1] =
                            (Consumer<Object>) answer -> pass(Victim.INPUT, ports, () -> then.accept(answer));
                    return method.invoke(ports.log(), arguments);
                });
        Tasks tasks = new Tasks() {
            @Override
            public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
                pass(Victim.TASKS, ports, () -> ports.tasks().submit(kind, task, then));
            }
        };
        return new Ports(
                ports.loop(),
                log,
                ports.network(),
                tasks,
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }

    private void pass(Victim victim, Ports ports, Runnable action) {
        if (frozen == victim) {
            heldBack.add(() -> ports.loop().schedule(0, action));
        } else {
            action.run();
        }
    }
}
