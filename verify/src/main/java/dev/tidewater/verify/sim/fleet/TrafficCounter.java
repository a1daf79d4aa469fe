package dev.tidewater.verify.sim.fleet;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Counts what each machine asks of the network, Kafka and the store, and the controllers' processor time. */
final class TrafficCounter {
    /** One machine's counts since they were last taken. */
    static final class Count {
        long messages;
        long messageBytes;
        long kafkaCalls;
        long appends;
        long appendedBytes;
        long outputBatches;
        long outputBytes;
        long storeCalls;
        long processorNanos;
        long longestStepNanos;
        final Set<Address> peers = new HashSet<>();
        final Set<Address> askedForReads = new HashSet<>();
    }

    private record OpenRead(Address caller, long id) {}

    private final Set<OpenRead> openReads = new HashSet<>();
    private Map<Machine, Count> counts = new HashMap<>();

    private final boolean charged;

    /** @param charged whether a controller's steps take simulated time */
    TrafficCounter(boolean charged) {
        this.charged = charged;
    }

    Ports meter(Machine machine, Ports counted) {
        return machine.workerId() != null
                ? counted
                : new ControllerThread(machine.loop(), charged, nanos -> onStep(countOf(machine), nanos))
                        .around(counted);
    }

    private static void onStep(Count count, long nanos) {
        count.processorNanos += nanos;
        count.longestStepNanos = Math.max(count.longestStepNanos, nanos);
    }

    Ports count(Machine machine, Ports ports) {
        Log log = Spy.on(Log.class, ports.log(), (call, arguments) -> {
            Count count = countOf(machine);
            count.kafkaCalls++;
            if (call.equals("append") && arguments[1] instanceof byte[] record) {
                count.appends++;
                count.appendedBytes += record.length;
            } else if (call.equals("publish") && arguments[4] instanceof byte[] records) {
                count.outputBatches++;
                count.outputBytes += records.length;
            }
        });
        ObjectStore store = Spy.on(ObjectStore.class, ports.store(), (_, _) -> countOf(machine).storeCalls++);
        Network network = Spy.on(Network.class, ports.network(), (_, arguments) -> {
            Count count = countOf(machine);
            if (machine.workerId() != null
                    && arguments[0] instanceof Address peer
                    && !isOfARead(peer, arguments, count)) {
                count.peers.add(peer);
            }
            if (arguments[arguments.length - 1] instanceof byte[] message) {
                count.messages++;
                count.messageBytes += message.length;
            }
        });
        return ports.withLog(log).withNetwork(network).withStore(store);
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
}
