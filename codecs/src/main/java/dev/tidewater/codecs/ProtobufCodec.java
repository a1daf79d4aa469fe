package dev.tidewater.codecs;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.io.IOException;

/** A Protobuf message, with nothing around it. Needs {@code protobuf-java} or {@code protobuf-javalite}. */
public final class ProtobufCodec<T extends MessageLite> implements Codec<T> {
    private final Parser<T> parser;

    private ProtobufCodec(Parser<T> parser) {
        this.parser = parser;
    }

    /** As in {@code ProtobufCodec.of(Order.parser())}. */
    public static <T extends MessageLite> ProtobufCodec<T> of(Parser<T> parser) {
        return new ProtobufCodec<>(parser);
    }

    /** Fields may come and go, so this does not name them. */
    @Override
    public String format() {
        return "protobuf";
    }

    @Override
    public byte[] encode(T value) {
        byte[] bytes = new byte[value.getSerializedSize()];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        // Otherwise a map is written in the order in which it was filled, and equal keys could differ in their bytes.
        out.useDeterministicSerialization();
        try {
            value.writeTo(out);
        } catch (IOException e) {
            throw new IllegalStateException("a " + value.getClass().getName() + " outgrew its own size", e);
        }
        return bytes;
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        try {
            return parser.parseFrom(bytes, offset, length);
        } catch (InvalidProtocolBufferException e) {
            throw new BadRecordException("not the expected Protobuf message: " + e.getMessage());
        }
    }
}
