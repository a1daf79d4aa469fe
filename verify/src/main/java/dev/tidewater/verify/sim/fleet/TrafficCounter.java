package dev.tidewater.verify.sim.fleet;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.verify.sim.cluster.Machine;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Counts what each machine asks of the network and of Kafka. */
final class TrafficCounter {
    /** One machine's counts since they were last taken. */
    static final class Count {
        long messages;
        long messageBytes;
        long kafkaCalls;
        long appends;
        long appendedBytes;
        final Set<Address> peers = new HashSet<>();
        final Set<Address> askedForReads = new HashSet<>();
    }

    private record OpenRead(Address caller, long id) {}

    private final Set<OpenRead> openReads = new HashSet<>();
    private Map<Machine, Count> counts = new HashMap<>();

    Ports watch(Machine machine, Ports ports) {
        Log log = spy(Log.class, ports.log(), arguments -> {
            Count count = countOf(machine);
            count.kafkaCalls++;
            if (arguments.length > 1 && arguments[1] instanceof byte[] record) {
                count.appends++;
                count.appendedBytes += record.length;
            }
        });
        Network network = spy(Network.class, ports.network(), arguments -> {
            Count count = countOf(machine);
            if (arguments[0] instanceof Address peer && !isOfARead(peer, arguments, count)) {
                count.peers.add(peer);
            }
            if (arguments[arguments.length - 1] instanceof byte[] message) {
                count.messages++;
                count.messageBytes += message.length;
            }
        });
        return ports.withLog(log).withNetwork(network);
    }

    /** Returns the counts, and starts them again. */
    Map<Machine, Count> take() {
        Map<Machine, Count> taken = counts;
        counts = new HashMap<>();
        return taken;
    }

    /**
     * Whether a message is a read by key, or the one reply to it. Those go wherever the job's clients choose to ask, so the
     * peers that they add show the clients' rate, and nothing about the fleet. Whom a node asks is counted apart.
     */
    private boolean isOfARead(Address peer, Object[] arguments, Count sender) {
        if (arguments.length < 3 || !(arguments[2] instanceof byte[] bytes)) {
            return false;
        }
        return switch (Message.FORMAT.decode(bytes)) {
            case Message.Call call
            when call.request() instanceof Request.Read -> {
                openReads.add(new OpenRead(call.caller(), call.id()));
                sender.askedForReads.add(peer);
                yield true;
            }
            case Message.Reply reply -> openReads.remove(new OpenRead(peer, reply.id()));
            default -> false;
        };
    }

    private Count countOf(Machine machine) {
        return counts.computeIfAbsent(machine, _ -> new Count());
    }

    /** Shows the observer the arguments of each call that has any. */
    private static <T> T spy(Class<T> port, T real, Consumer<Object[]> observer) {
        return port.cast(Proxy.newProxyInstance(
                port.getClassLoader(), new Class<?>[] {port}, (_, method, arguments) -> {
                    if (arguments != null) {
                        observer.accept(arguments);
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
