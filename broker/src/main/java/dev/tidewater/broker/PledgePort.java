package dev.tidewater.broker;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;

/**
 * Asks for {@link Pledges} and gives them, over UDP on the number of the clients' port. Kafka's own requests will not do: the
 * answer to a heartbeat waits for the quorum's commits, and a deposed leader of the quorum gives one too.
 *
 * <p>An answer repeats its question, so the asker remembers nothing. A datagram that is lost only leaves the gate to the {@link Lease}.
 */
final class PledgePort {
    private static final int QUESTION = 0x5457_5031;
    private static final int ANSWER = 0x5457_5032;

    /** @param process tells the asker from earlier ones on its port, whose clocks mean nothing to it */
    private record Message(int kind, int giver, long process, long askedNanos, long appliedOffset) {
        static final int BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

        static Message of(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            return new Message(in.getInt(), in.getInt(), in.getLong(), in.getLong(), in.getLong());
        }

        byte[] toBytes() {
            return ByteBuffer.allocate(BYTES)
                    .putInt(kind)
                    .putInt(giver)
                    .putLong(process)
                    .putLong(askedNanos)
                    .putLong(appliedOffset)
                    .array();
        }

        Message answer() {
            return new Message(ANSWER, giver, process, askedNanos, appliedOffset);
        }
    }

    private final long process = new SecureRandom().nextLong();
    private final DatagramSocket socket;
    private final int id;
    private final PeerSecret secret;
    private final Pledger pledger;
    private final Pledges pledges;

    private PledgePort(DatagramSocket socket, int id, PeerSecret secret, Pledger pledger, Pledges pledges) {
        this.socket = socket;
        this.id = id;
        this.secret = secret;
        this.pledger = pledger;
        this.pledges = pledges;
    }

    /** @param inNeed pledges delay elections, so they are asked for only while this holds */
    static void open(BrokerSettings node, PeerSecret secret, Pledger pledger, Pledges pledges, BooleanSupplier inNeed) {
        try {
            DatagramSocket socket = new DatagramSocket(new InetSocketAddress(node.host(), node.port()));
            PledgePort port = new PledgePort(socket, node.id(), secret, pledger, pledges);
            Thread.ofPlatform().name("pledge-port").daemon().start(port::listen);
            Thread.ofPlatform().name("pledge-asker").daemon().start(() -> port.keepAsking(inNeed));
        } catch (IOException e) {
            System.out.println("Cannot use UDP port " + node.port()
                    + ", so the brokers will serve only while their quorum commits quickly: " + e);
        }
    }

    private void keepAsking(BooleanSupplier inNeed) {
        try {
            while (true) {
                if (inNeed.getAsBoolean()) {
                    MetadataImage applied = pledges.image();
                    pledges.successors().forEach(successor -> ask(successor, applied));
                }
                Waiting.pause();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void ask(int successor, MetadataImage applied) {
        BrokerRegistration broker = applied.cluster().broker(successor);
        if (broker == null) {
            return;
        }
        for (Endpoint listener : broker.listeners().values()) {
            InetSocketAddress address = new InetSocketAddress(listener.host(), listener.port());
            if (!address.isUnresolved()) {
                send(new Message(QUESTION, successor, process, System.nanoTime(), applied.offset()), address);
            }
        }
    }

    private void listen() {
        while (true) {
            DatagramPacket packet = new DatagramPacket(new byte[4 * Message.BYTES], 4 * Message.BYTES);
            try {
                socket.receive(packet);
            } catch (IOException _) {
                // Some systems report here that an earlier datagram was not delivered.
                continue;
            }
            read(packet).ifPresent(message -> handle(message, packet.getSocketAddress()));
        }
    }

    private void handle(Message message, SocketAddress sender) {
        if (message.kind() == ANSWER && message.process() == process) {
            pledges.received(message.giver(), message.askedNanos());
        } else if (message.kind() == QUESTION && message.giver() == id && pledger.pledge(message.appliedOffset())) {
            send(message.answer(), sender);
        }
    }

    private Optional<Message> read(DatagramPacket packet) {
        byte[] body = Arrays.copyOf(packet.getData(), Message.BYTES);
        return MessageDigest.isEqual(secret.signed(body), Arrays.copyOf(packet.getData(), packet.getLength()))
                ? Optional.of(Message.of(body))
                : Optional.empty();
    }

    private void send(Message message, SocketAddress address) {
        byte[] bytes = secret.signed(message.toBytes());
        try {
            socket.send(new DatagramPacket(bytes, bytes.length, address));
        } catch (IOException _) {
            // The question is asked again in a moment.
        }
    }
}
