package dev.tidewater.testkit;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Network;
import java.util.LinkedHashMap;
import java.util.Map;

/** Delivers every message, in order. A node that has left refuses connections, as a process that has ended does. */
final class MemoryNetwork {
    private final Loop loop;
    private final Map<Address, Network.Listener> listeners = new LinkedHashMap<>();

    MemoryNetwork(Loop loop) {
        this.loop = loop;
    }

    Network join(Address address) {
        return new Endpoint(address);
    }

    void leave(Address address) {
        listeners.remove(address);
        listeners.keySet().forEach(other -> hangUp(other, address));
    }

    private void hangUp(Address on, Address gone) {
        loop.schedule(0, () -> {
            Network.Listener listener = listeners.get(on);
            if (listener != null) {
                listener.onDisconnect(gone);
            }
        });
    }

    private final class Endpoint implements Network {
        private final Address address;

        Endpoint(Address address) {
            this.address = address;
        }

        @Override
        public Address address() {
            return address;
        }

        @Override
        public void listen(Listener listener) {
            listeners.put(address, listener);
        }

        @Override
        public void connect(Address peer) {
            if (!listeners.containsKey(peer)) {
                hangUp(address, peer);
            }
        }

        @Override
        public void send(Address peer, Lane lane, byte[] message) {
            loop.schedule(0, () -> {
                Listener listener = listeners.get(peer);
                if (listener == null) {
                    hangUp(address, peer);
                } else {
                    listener.onMessage(message);
                }
            });
        }
    }
}
