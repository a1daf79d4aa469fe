package dev.tidewater.bench.handicap;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the engine's {@code Network}, and sends each lane's messages through a {@link Wire}. It is a proxy because
 * the benchmark is not compiled against the engine.
 */
final class SlowNetwork implements InvocationHandler {
    private static final Map<String, Wire> WIRES = new ConcurrentHashMap<>();

    private final Object network;
    private final NetworkHandicap handicap;
    private final @Nullable Object address;

    /** Messages that the worker has sent to itself, and not yet read. They cross no network, so they cost nothing. */
    private final Set<Object> toItself = ConcurrentHashMap.newKeySet();

    private SlowNetwork(Object network, Method getAddress, NetworkHandicap handicap) {
        this.address = call(network, getAddress);
        this.network = network;
        this.handicap = handicap;
    }

    static Object around(Object network, Class<?> port, NetworkHandicap handicap) {
        if (Proxy.isProxyClass(network.getClass())) {
            return network;
        }
        try {
            return proxy(port, new SlowNetwork(network, port.getMethod("address"), handicap));
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException("the engine's network has no address", e);
        }
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) {
        switch (method.getName()) {
            case "send" -> {
                if (arguments[0].equals(address)) {
                    toItself.add(arguments[2]);
                    return call(network, method, arguments);
                }
                Wire wire = WIRES.computeIfAbsent(arguments[1].toString(), this::outgoing);
                wire.carry(((byte[]) arguments[2]).length, () -> call(network, method, arguments));
                return null;
            }
            case "listen" -> {
                return call(network, method, charging(arguments[0], method.getParameterTypes()[0]));
            }
            default -> {
                return call(network, method, arguments);
            }
        }
    }

    private Wire outgoing(String lane) {
        System.out.println("The benchmark slows lane " + lane + ": " + handicap);
        long limit = lane.equals("BULK") ? handicap.bulkBytesPerSecond() : 0;
        return Wire.start(lane, handicap.roundTripNanos() / 2, handicap.cpuNanosPerByte(), limit);
    }

    /** A received byte is paid for on a thread of its own, as it would be in the kernel, and not on the engine's. */
    private Object charging(Object listener, Class<?> type) {
        Wire incoming = WIRES.computeIfAbsent("in", name -> Wire.start(name, 0, handicap.cpuNanosPerByte(), 0));
        return proxy(type, (_, method, arguments) -> {
            if (method.getName().equals("onMessage") && !toItself.remove(arguments[0])) {
                incoming.carry(((byte[]) arguments[0]).length, () -> {});
            }
            return call(listener, method, arguments);
        });
    }

    private static Object proxy(Class<?> type, InvocationHandler handler) {
        return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler);
    }

    private static @Nullable Object call(Object target, Method method, Object... arguments) {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            switch (e.getTargetException()) {
                case RuntimeException thrown -> throw thrown;
                case Error thrown -> throw thrown;
                default -> throw new IllegalStateException(e);
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
