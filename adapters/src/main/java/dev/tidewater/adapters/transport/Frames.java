package dev.tidewater.adapters.transport;

import dev.tidewater.engine.port.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;

/**
 * What a connection carries. It opens with a greeting: the letters {@code TIDE}, a version byte and a lane byte. Each
 * message follows as its length, in four big-endian bytes, and then itself.
 */
final class Frames {
    static final int GREETING_BYTES = 6;
    static final int MAX_MESSAGE_BYTES = 32 << 20;

    private static final int MAGIC = 0x54494445;
    /**
     * Nodes of version 1 must not take part, since they would skip the order to stop at a savepoint. With 2 or 3 here, a node that
     * expects TLS would take a plain greeting for the start of an SSL record, and wait for the rest.
     */
    private static final int VERSION = 4;

    private static final int TLS_HANDSHAKE = 0x1603;

    /** What a waiting message costs beyond its bytes, so that limits hold for empty messages too. */
    private static final int OVERHEAD_BYTES = 64;

    private Frames() {}

    static ByteBuf greeting(Network.Lane lane) {
        return Unpooled.buffer(GREETING_BYTES)
                .writeInt(MAGIC)
                .writeByte(VERSION)
                .writeByte(lane.ordinal());
    }

    static Network.Lane readGreeting(ByteBuf in) throws ProtocolException {
        int magic = in.readInt();
        if (magic >>> 16 == TLS_HANDSHAKE) {
            throw new ProtocolException("it speaks TLS; every node of a job needs --secrets if one has them");
        }
        if (magic != MAGIC) {
            throw new ProtocolException("it is not a Tidewater node; check which port it was given");
        }
        int version = in.readUnsignedByte();
        int lane = in.readUnsignedByte();
        if (version != VERSION || lane >= Network.Lane.values().length) {
            throw new ProtocolException(
                    "it wants lane %d of transport version %d, and this node has version %d; run one release on both"
                            .formatted(lane, version, VERSION));
        }
        return Network.Lane.values()[lane];
    }

    static int readLength(ByteBuf in) throws ProtocolException {
        long length = in.readUnsignedInt();
        if (length > MAX_MESSAGE_BYTES) {
            throw new ProtocolException(
                    "it announced a message of " + length + " bytes, and the limit is " + MAX_MESSAGE_BYTES);
        }
        return (int) length;
    }

    static long weight(byte[] message) {
        return (long) message.length + OVERHEAD_BYTES;
    }
}
