package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Message;
import java.lang.reflect.Proxy;
import java.util.function.Predicate;

/** Shows a test the messages that a process sends, and lets it lose some. */
final class NetworkTap {
    private NetworkTap() {}

    static Ports around(Ports ports, Predicate<Message> passes) {
        Network network = (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (_, method, arguments) -> {
                    boolean isLost = method.getName().equals("send")
                            && !passes.test(Message.FORMAT.decode((byte[]) arguments[2]));
                    return isLost ? null : method.invoke(ports.network(), arguments);
                });
        return ports.withNetwork(network);
    }
}
