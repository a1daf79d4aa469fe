package dev.tidewater.adapters.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Stands between the brokers and Kafka's controller, and can keep one broker from it while clients still reach that broker. */
final class ControllerProxy implements AutoCloseable {
    /** A request's size, API key, version and correlation id, and the length of its client id. */
    private static final int HEADER_BYTES = 14;

    private final ServerSocket listener;
    private final int controllerPort;
    private final Map<Socket, String> clientIds = new ConcurrentHashMap<>();
    private volatile int cutBroker = -1;

    ControllerProxy(int port, int controllerPort) throws IOException {
        this.listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
        this.controllerPort = controllerPort;
        inBackground(() -> {
            while (!listener.isClosed()) {
                Socket broker = listener.accept();
                inBackground(() -> serve(broker));
            }
        });
    }

    void cutOff(int broker) throws IOException {
        cutBroker = broker;
        for (Map.Entry<Socket, String> each : clientIds.entrySet()) {
            if (isCut(each.getValue())) {
                each.getKey().close();
            }
        }
    }

    void heal() {
        cutBroker = -1;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    /** A broker names itself by its number for heartbeats, and as a Raft client for the metadata log. */
    private boolean isCut(String clientId) {
        return clientId.equals(Integer.toString(cutBroker)) || clientId.equals("raft-client-" + cutBroker);
    }

    private void serve(Socket broker) throws IOException {
        try (broker;
                Socket controller = new Socket(InetAddress.getLoopbackAddress(), controllerPort)) {
            byte[] header = broker.getInputStream().readNBytes(HEADER_BYTES);
            if (header.length < HEADER_BYTES) {
                return;
            }
            int idLength = ByteBuffer.wrap(header).getShort(HEADER_BYTES - Short.BYTES);
            byte[] id = broker.getInputStream().readNBytes(Math.max(0, idLength));
            clientIds.put(broker, new String(id, UTF_8));
            if (!isCut(new String(id, UTF_8))) {
                controller.getOutputStream().write(header);
                controller.getOutputStream().write(id);
                inBackground(() -> controller.getInputStream().transferTo(broker.getOutputStream()));
                broker.getInputStream().transferTo(controller.getOutputStream());
            }
        } finally {
            clientIds.remove(broker);
        }
    }

    private interface SocketWork {
        void run() throws IOException;
    }

    private static void inBackground(SocketWork work) {
        Thread.ofVirtual().start(() -> {
            try {
                work.run();
            } catch (IOException _) {
                // A socket was closed, which is how all of this work ends.
            }
        });
    }
}
