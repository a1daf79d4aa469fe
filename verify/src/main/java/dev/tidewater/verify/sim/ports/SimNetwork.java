package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The network between nodes. A late message reaches whichever process listens at its address by then. */
public final class SimNetwork {
    private static final int MAX_MESSAGE_BYTES = 32 << 20;

    private final World world;
    private final Map<Address, Endpoint> endpoints = new HashMap<>();

    public SimNetwork(World world) {
        this.world = world;
    }

    public Endpoint bind(SimLoop loop, Address address) {
        Endpoint endpoint = new Endpoint(loop, address);
        endpoints.put(address, endpoint);
        return endpoint;
    }

    /** One process's side of the network. */
    public final class Endpoint implements Network {
        private final SimLoop loop;
        private final Address address;
        private final Set<Endpoint> callers = new LinkedHashSet<>();
        private @Nullable Listener listener;
        private boolean refusing;

        private Endpoint(SimLoop loop, Address address) {
            this.loop = loop;
            this.address = address;
        }

        @Override
        public Address address() {
            return address;
        }

        @Override
        public void listen(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void knock(Address peer, Duration timeout, Consumer<Knock> then) {
            Endpoint target = endpoints.get(peer);
            if (target != null
                    && (target.refusing || target.loop.hasKernel())
                    && world.weather().connects(loop.host(), target.loop.host())
                    && world.weather().connects(target.loop.host(), loop.host())) {
                Knock answer = target.refusing ? Knock.REFUSED : Knock.ACCEPTED;
                loop.runAfter(Timeline.MILLIS, () -> then.accept(answer));
            } else {
                loop.runAfter(timeout.toNanos(), () -> then.accept(Knock.UNANSWERED));
            }
        }

        @Override
        public void connect(Address peer) {
            loop.runAfter(world.hopNanos(), () -> reach(peer));
        }

        @Override
        public void send(Address peer, Lane lane, byte[] message) {
            if (message.length > MAX_MESSAGE_BYTES) {
                throw new Violation("limits", address + " sent a message of " + message.length + " bytes");
            }
            world.timeline().observe(message);
            loop.run(() -> {
                int copies = world.weather().strikes(Mishap.MESSAGE_DOUBLED) ? 2 : 1;
                for (int copy = 0; copy < copies; copy++) {
                    transmit(peer, lane, message, copy > 0 && world.dice().chance(0.5));
                }
            });
        }

        private void transmit(Address peer, Lane lane, byte[] message, boolean straggler) {
            if (world.weather().strikes(Mishap.MESSAGE_LOST)) {
                return;
            }
            boolean late = straggler || world.weather().strikes(Mishap.MESSAGE_LATE);
            long delay = late ? world.longDelayNanos() : world.hopNanos() * (lane == Lane.BULK ? 4 : 1);
            world.timeline().after(delay, () -> {
                Endpoint target = reach(peer);
                if (target != null) {
                    target.loop.runBeside(() -> target.announce(lane, message));
                    target.loop.run(() -> target.hear(message));
                }
            });
        }

        private @Nullable Endpoint reach(Address peer) {
            Endpoint target = endpoints.get(peer);
            if (target == null || !world.weather().connects(loop.host(), target.loop.host())) {
                return null;
            }
            if (target.refusing) {
                target.hangUpOn(this);
                return null;
            }
            target.callers.add(this);
            return target;
        }

        private void announce(Lane lane, byte[] message) {
            if (listener != null && lane == Lane.URGENT) {
                listener.onArrival(message);
            }
        }

        private void hear(byte[] message) {
            if (listener != null) {
                listener.onMessage(message);
            }
        }

        private void hangUpOn(Endpoint caller) {
            if (world.weather().connects(loop.host(), caller.loop.host())) {
                caller.loop.runAfter(world.hopNanos(), () -> {
                    if (caller.listener != null) {
                        caller.listener.onDisconnect(address);
                    }
                });
            }
        }

        /** Drops the connections to this process, whether or not it is still there. */
        public void resetConnections() {
            callers.forEach(this::hangUpOn);
            callers.clear();
        }

        /** What the operating system does when a process ends. A power loss does not do this. */
        public void close() {
            refusing = true;
            resetConnections();
        }
    }
}
