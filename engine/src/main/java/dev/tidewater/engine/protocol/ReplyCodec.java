package dev.tidewater.engine.protocol;

import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.wire.ShuffleCompressor;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Turns replies into bytes and back, with or without compression. Any thread may use it. */
final class ReplyCodec {
    /** What the network takes. */
    private static final int MAX_MESSAGE_BYTES = 32 << 20;

    /** The pages of shorter keys are seldom long enough for tables. */
    private static final int MIN_DENSE_KEY_BYTES = 8 << 10;

    /** There are never more than the threads that have used this at once. */
    private final Queue<ShuffleCompressor> idle = new ConcurrentLinkedQueue<>();

    private volatile boolean sendsDensePages;

    void sendDensePages(boolean isAllowed) {
        sendsDensePages = isAllowed;
    }

    /** A response that is too large to send becomes a refusal. */
    byte[] encode(long id, Response response, boolean compresses) {
        if (compresses && response instanceof Response.Pages(List<PackedKey> keys) && mayBeDense(keys)) {
            List<PackedKey> dense = keys.stream().map(PackedKey::dense).toList();
            // That takes a fraction of the time of shuffling and LZ4, which may save more.
            if (PackedKey.bytesOf(dense) <= PackedKey.bytesOf(keys) / 3 * 2) {
                return encode(id, new Response.DensePages(dense), false);
            }
        }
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
        return switch (message) {
            case Message.Reply(long _, Response.Compressed(byte[] reply)) ->
                Message.FORMAT.decode(this.<byte[]>withACompressor(compressor -> compressor.decompress(reply)));
            case Message.Reply(long id, Response.DensePages pages) -> new Message.Reply(id, pages.expanded());
            default -> message;
        };
    }

    /** Whether {@link #unpack} has work to do for it. */
    static boolean isPacked(Response response) {
        return response instanceof Response.Compressed || response instanceof Response.DensePages;
    }

    static int payloadBytesOf(Response response) {
        return switch (response) {
            case Response.Bytes piece -> piece.bytes().length;
            case Response.Compressed(byte[] reply) -> reply.length;
            case Response.Pages pages -> PackedKey.bytesOf(pages.packedKeys());
            case Response.DensePages pages -> PackedKey.bytesOf(pages.denseKeys());
            case Response.WorkingSet keys -> PackedKey.bytesOf(keys.packedKeys());
            case Response.Value(ReadAnswer answer) -> answer.bytes();
            case Response.Scanned scanned ->
                scanned.rows().stream()
                        .mapToInt(row -> row.key().length + row.answer().bytes())
                        .sum();
            default -> 0;
        };
    }

    private boolean mayBeDense(List<PackedKey> keys) {
        int longest = 0;
        for (PackedKey key : keys) {
            longest = Math.max(longest, key.pages().length);
        }
        return sendsDensePages && longest >= MIN_DENSE_KEY_BYTES && PackedKey.bytesOf(keys) <= MAX_MESSAGE_BYTES;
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
