package dev.tidewater.codecs;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.io.IOException;

/**
 * A Protobuf message, with nothing around it. Needs {@code protobuf-java} or {@code protobuf-javalite}. Only the first has
 * descriptors, so only with it is a field of the wrong type a bad record.
 */
public final class ProtobufCodec<T extends MessageLite> implements Codec<T> {
    private static final boolean HAS_DESCRIPTORS = hasDescriptors();

    /** The parser refuses what is nested more than 100 deep, and each level takes two bytes. */
    private static final int FEWEST_BYTES_TOO_DEEP = 200;

    private final Parser<T> parser;

    private ProtobufCodec(Parser<T> parser) {
        this.parser = parser;
    }

    /** As in {@code ProtobufCodec.of(Order.parser())}. */
    public static <T extends MessageLite> ProtobufCodec<T> of(Parser<T> parser) {
        return new ProtobufCodec<>(parser);
    }

    /**
     * Reads the message of this name from any of a registry's schemas, wherever that declares it, and for an output registers its file
     * and those that it imports. Needs {@code protobuf-java}.
     */
    public SchemaRegistryCodec<T> in(SchemaRegistry registry) {
        T empty = empty();
        if (!HAS_DESCRIPTORS || !ProtobufInRegistry.describes(empty)) {
            throw new IllegalArgumentException(empty.getClass().getName()
                    + " was generated for protobuf-javalite and has no schema; use protobuf-java, or RegistryCodec");
        }
        return new SchemaRegistryCodec<>(this, new ProtobufInRegistry<>(this, empty), registry);
    }

    /** Fields may come and go, so {@link #describeFields} names them instead. */
    @Override
    public String format() {
        return "protobuf";
    }

    @Override
    public String describeFields() {
        T empty = empty();
        String described = HAS_DESCRIPTORS ? ProtobufFields.describe(empty) : "";
        return described.isEmpty() ? LiteFields.describe(empty) : described;
    }

    private T empty() {
        try {
            return parser.parsePartialFrom(new byte[0]);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the parser refuses an empty message", e);
        }
    }

    /** Half a surrogate pair makes a bad record. Protobuf writes a question mark for it, which would make one key of two. */
    @Override
    public byte[] encode(T value) {
        byte[] bytes = encodeOutput(value);
        if (hasQuestionMark(bytes) && !(HAS_DESCRIPTORS && ProtobufFields.hasOnlyWholeText(value))) {
            if (!decode(bytes, 0, bytes.length).equals(value)) {
                throw new BadRecordException("a string has half a surrogate pair, which Protobuf cannot hold");
            }
        }
        return bytes;
    }

    @Override
    public byte[] encodeOutput(T value) {
        byte[] bytes = new byte[value.getSerializedSize()];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        // Otherwise a map is written in the order in which it was filled, and equal keys could differ in their bytes.
        out.useDeterministicSerialization();
        try {
            value.writeTo(out);
        } catch (IOException e) {
            throw new IllegalStateException("a " + value.getClass().getName() + " outgrew its own size", e);
        }
        if (bytes.length >= FEWEST_BYTES_TOO_DEEP || !value.isInitialized()) {
            decode(bytes, 0, bytes.length);
        }
        return bytes;
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        try {
            T value = parser.parseFrom(bytes, offset, length);
            if (HAS_DESCRIPTORS) {
                ProtobufFields.requireDeclaredTypes(value);
            }
            return value;
        } catch (InvalidProtocolBufferException e) {
            throw new BadRecordException("not the expected Protobuf message: " + e.getMessage()
                    + RegistryFraming.hintFor(bytes, offset, length));
        }
    }

    private static boolean hasQuestionMark(byte[] bytes) {
        for (byte each : bytes) {
            if (each == '?') {
                return true;
            }
        }
        return false;
    }

    private static boolean hasDescriptors() {
        try {
            Class.forName("com.google.protobuf.Message", false, MessageLite.class.getClassLoader());
            return true;
        } catch (ClassNotFoundException e) {
            return false;
        }
    }
}
