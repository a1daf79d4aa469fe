package dev.tidewater.engine.protocol;

import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.wire.ShuffleCompressor;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Turns replies into bytes and back, with or without compression. Any thread may use it. */
final class ReplyCodec {
    /** What the network takes. */
    private static final int MAX_MESSAGE_BYTES = 32 << 20;

    /** There are never more than the threads that have used this at once. */
    private final Queue<ShuffleCompressor> idle = new ConcurrentLinkedQueue<>();

    /** A response that is too large to send becomes a refusal. */
    byte[] encode(long id, Response response, boolean compresses) {
        byte[] plain = Message.FORMAT.encode(new Message.Reply(id, response), payloadBytesOf(response));
        if (plain.length > MAX_MESSAGE_BYTES) {
            return encode(id, new Response.Declined(ReadAnswer.TOO_LARGE + "it has " + plain.length + " bytes"), false);
        }
        if (!compresses) {
            return plain;
        }
        return withACompressor(compressor -> compressor.compress(plain))
                .map(bytes -> encode(id, new Response.Compressed(bytes), false))
                .orElse(plain);
    }

    /** Gives a compressed reply as it was before, and any other message as it is. */
    Message unpack(Message message) {
        return message instanceof Message.Reply(long _, Response.Compressed(byte[] reply))
                ? Message.FORMAT.decode(this.<byte[]>withACompressor(compressor -> compressor.decompress(reply)))
                : message;
    }

    static int payloadBytesOf(Response response) {
        return switch (response) {
            case Response.Bytes piece -> piece.bytes().length;
            case Response.Compressed(byte[] reply) -> reply.length;
            case Response.Pages pages -> PackedKey.bytesOf(pages.packedKeys());
            case Response.WorkingSet keys -> PackedKey.bytesOf(keys.packedKeys());
            case Response.Value(ReadAnswer answer) -> answer.bytes();
            case Response.Scanned scanned ->
                scanned.rows().stream()
                        .mapToInt(row -> row.key().length + row.answer().bytes())
                        .sum();
            default -> 0;
        };
    }

    private <T> T withACompressor(Function<ShuffleCompressor, T> work) {
        ShuffleCompressor compressor = Objects.requireNonNullElseGet(idle.poll(), ShuffleCompressor::new);
        try {
            return work.apply(compressor);
        } finally {
            idle.add(compressor);
        }
    }
}
