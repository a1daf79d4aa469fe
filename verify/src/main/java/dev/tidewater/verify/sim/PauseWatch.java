package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;

/** A controller's network, which says when it asks a worker to pause for a cut. No log shows that moment. */
record PauseWatch(Network network, Runnable onPause) implements Network {
    static Ports around(Ports ports, Runnable onPause) {
        return new Ports(
                ports.loop(),
                ports.log(),
                new PauseWatch(ports.network(), onPause),
                ports.tasks(),
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }

    @Override
    public void send(Address peer, Lane lane, byte[] message) {
        network.send(peer, lane, message);
        if (Message.FORMAT.decode(message) instanceof Message.Call call
                && call.request() instanceof Request.Cut cut
                && cut.pause()) {
            onPause.run();
        }
    }

    @Override
    public Address address() {
        return network.address();
    }

    @Override
    public void listen(Listener listener) {
        network.listen(listener);
    }

    @Override
    public void connect(Address peer) {
        network.connect(peer);
    }
}
