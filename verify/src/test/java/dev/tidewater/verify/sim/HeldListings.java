package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Lets a test decide when a process hears the result of a task that has listed some names in the store. */
final class HeldListings {
    private final String endOfPrefix;
    private final Deque<Runnable> answers = new ArrayDeque<>();
    private boolean isHolding;
    private int count;

    HeldListings(String endOfPrefix) {
        this.endOfPrefix = endOfPrefix;
    }

    void hold() {
        isHolding = true;
    }

    void answerOldest() {
        answers.removeFirst().run();
    }

    /** How many have been made, held or not. */
    int count() {
        return count;
    }

    Ports around(Ports ports) {
        return new Ports(
                ports.loop(),
                ports.log(),
                ports.network(),
                holding(ports),
                ports.disk(),
                counting(ports.store()),
                ports.random(),
                ports.witness());
    }

    private ObjectStore counting(ObjectStore store) {
        InvocationHandler handler = (_, method, arguments) -> {
            if (method.getName().equals("sizes") && ((String) arguments[0]).endsWith(endOfPrefix)) {
                count++;
            }
            try {
                return method.invoke(store, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        };
        return (ObjectStore)
                Proxy.newProxyInstance(ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
    }

    private Tasks holding(Ports ports) {
        return new Tasks() {
            @Override
            public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
                boolean[] hasListed = {false};
                Task<T> watched = () -> {
                    int before = count;
                    T value = task.run();
                    hasListed[0] = count > before;
                    return value;
                };
                ports.tasks().submit(kind, watched, result -> {
                    if (isHolding && hasListed[0]) {
                        answers.add(() -> ports.loop().schedule(0, () -> then.accept(result)));
                    } else {
                        then.accept(result);
                    }
                });
            }
        };
    }
}
