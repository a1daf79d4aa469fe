package dev.tidewater.verify.sim.cluster;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.protocol.Message;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A process's network, which shows an observer all that it sends and hears. Some moments are in no log. An editor may change what it sends. */
public record Wiretap(Network network, Consumer<Message> observer, UnaryOperator<Message> editor) implements Network {
    public Wiretap(Network network, Consumer<Message> observer) {
        this(network, observer, UnaryOperator.identity());
    }

    @Override
    public void send(Address peer, Lane lane, byte[] message) {
        Message sent = Message.FORMAT.decode(message);
        Message edited = editor.apply(sent);
        network.send(peer, lane, edited.equals(sent) ? message : Message.FORMAT.encode(edited));
        observer.accept(edited);
    }

    @Override
    public void listen(Listener listener) {
        network.listen(new Listener() {
            @Override
            public void onMessage(byte[] message) {
                observer.accept(Message.FORMAT.decode(message));
                listener.onMessage(message);
            }

            @Override
            public void onDisconnect(Address peer) {
                listener.onDisconnect(peer);
            }
        });
    }

    @Override
    public Address address() {
        return network.address();
    }

    @Override
    public void knock(Address peer, Duration timeout, Consumer<Knock> then) {
        network.knock(peer, timeout, then);
    }

    @Override
    public void connect(Address peer) {
        network.connect(peer);
    }
}
