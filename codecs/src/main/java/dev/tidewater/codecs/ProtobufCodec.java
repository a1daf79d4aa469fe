package dev.tidewater.codecs;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A Protobuf message, with nothing around it. Needs {@code protobuf-java} or {@code protobuf-javalite}. Only the first has
 * descriptors, so only with it is a field of the wrong type a bad record.
 */
public final class ProtobufCodec<T extends MessageLite> implements Codec<T> {
    private static final boolean HAS_DESCRIPTORS = hasDescriptors();

    /** The parser refuses what is nested more than 100 deep, and each level takes two bytes. */
    private static final int MIN_BYTES_TOO_DEEP = 200;

    /** An operator names a record by this many of its first bytes at most. */
    private static final int MAX_HEADER_BYTES = 64;

    /** What a key's fields mean if the job's message lacks them. The bytes cannot tell, so until a job has chosen, such a record waits. */
    public enum UnknownKeyFields {
        /** Keys that differ in them are different keys, and match none that the job builds. */
        KEPT,
        /** Keys that differ only in them are one key. A stage that reads them directly can keep no state. */
        DROPPED
    }

    /** How the maps of a {@code DynamicMessage} are written. A generated message sorts its own. */
    private enum Maps {
        UNTIL_CANONICAL,
        SORTED,
        UNSORTED
    }

    private final Parser<T> parser;
    private final @Nullable UnknownKeyFields unknownKeyFields;
    private final Map<Integer, ProtobufResolution.Field> ownFields;
    private final boolean readsFiveByteNegatives;
    private final boolean readsMergedMessages;
    private final boolean isForKeys;
    private final Maps maps;
    private final ProtobufCodec<T> forKeys;
    private final ProtobufCodec<T> canonical;

    private ProtobufCodec(
            Parser<T> parser,
            @Nullable UnknownKeyFields unknownKeyFields,
            boolean readsFiveByteNegatives,
            boolean readsMergedMessages,
            boolean isForKeys,
            Maps maps) {
        this.maps = maps;
        this.readsMergedMessages = readsMergedMessages;
        this.readsFiveByteNegatives = readsFiveByteNegatives;
        this.parser = parser;
        this.unknownKeyFields = unknownKeyFields;
        this.ownFields = HAS_DESCRIPTORS ? ProtobufResolution.ofItsOwn(empty()) : Map.of();
        this.isForKeys = isForKeys;
        this.forKeys = isForKeys
                ? this
                : new ProtobufCodec<>(
                        parser, unknownKeyFields, readsFiveByteNegatives, readsMergedMessages, true, maps);
        this.canonical = isForKeys && maps == Maps.UNTIL_CANONICAL && HAS_DESCRIPTORS && DynamicMaps.mayBeIn(empty())
                ? with(Maps.SORTED)
                : this;
    }

    /** As in {@code ProtobufCodec.of(Order.parser())}. */
    public static <T extends MessageLite> ProtobufCodec<T> of(Parser<T> parser) {
        return new ProtobufCodec<>(parser, null, false, false, false, Maps.UNTIL_CANONICAL);
    }

    // Lets a key with an unknown field go on. Off by default, since only the job knows whether that field tells keys
    // apart. Turn it on when a record waits with its name. See journal/bugs/bug-CL8-protobuf-key-gains-a-field.md.
    /** It has no effect on values, which keep their unknown fields, or with {@code protobuf-javalite}, which does not show them. */
    public ProtobufCodec<T> withUnknownKeyFields(UnknownKeyFields choice) {
        return new ProtobufCodec<>(parser, choice, readsFiveByteNegatives, readsMergedMessages, isForKeys, maps);
    }

    // Lets such records go on. Off by default, since it would misread a sender's wider type. Turn it on when a record
    // waits with its name. See journal/bugs/bug-TN4-five-byte-negatives.md.
    /** Says that a sender writes a negative {@code int32} or enum in five bytes, which could also be a wider type's number. */
    public ProtobufCodec<T> withFiveByteNegatives() {
        return new ProtobufCodec<>(parser, unknownKeyFields, true, readsMergedMessages, isForKeys, maps);
    }

    // Lets such records go on. Off by default, since it would cut a sender's list to its last element. Turn it on when
    // a record waits with its name, and the sender has no list. See
    // journal/bugs/bug-GL7-list-read-as-its-last-element.md.
    /** Says that a sender joins messages end to end, so that the last value of a field or a {@code oneof} counts. */
    public ProtobufCodec<T> withMergedMessages() {
        return new ProtobufCodec<>(parser, unknownKeyFields, readsFiveByteNegatives, true, isForKeys, maps);
    }

    // Keeps the keys that a job has stored. Off by default, since a key then has one state for each order of its
    // entries. Turn it on when an upgrade's refusal names it. See journal/bugs/bug-TB4a-a-dynamic-messages-map.md.
    /** Has the maps in a {@code DynamicMessage} key stay in the order that they were given. */
    public ProtobufCodec<T> withUnsortedMaps() {
        return with(Maps.UNSORTED);
    }

    private ProtobufCodec<T> with(Maps order) {
        return new ProtobufCodec<>(
                parser, unknownKeyFields, readsFiveByteNegatives, readsMergedMessages, isForKeys, order);
    }

    @Override
    public Codec<T> canonical() {
        return canonical;
    }

    @Override
    public boolean readsSeveralSchemas() {
        return HAS_DESCRIPTORS && unknownKeyFields == UnknownKeyFields.DROPPED;
    }

    /** Fields may come in any order, and a default may be written or left out. */
    @Override
    public boolean hasSeveralSpellings() {
        return true;
    }

    @Override
    public Codec<T> forKeys() {
        return forKeys;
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
    public byte[] encode(T given) {
        T value = canonical(given);
        byte[] bytes = write(value);
        if (hasQuestionMark(bytes) && !(HAS_DESCRIPTORS && ProtobufFields.hasOnlyWholeText(value))) {
            if (!decode(bytes, 0, bytes.length).equals(value)) {
                throw new BadRecordException("a string has half a surrogate pair, which Protobuf cannot hold");
            }
        }
        return bytes;
    }

    @Override
    public byte[] encodeOutput(T value) {
        return write(unknownKeyFields == null ? value : canonical(value));
    }

    private byte[] write(T given) {
        T value = maps == Maps.SORTED ? DynamicMaps.sorted(given) : given;
        byte[] bytes = new byte[value.getSerializedSize()];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        // Otherwise a map is written in the order in which it was filled, and equal keys could differ in their bytes.
        out.useDeterministicSerialization();
        try {
            value.writeTo(out);
        } catch (IOException e) {
            throw new IllegalStateException("a " + value.getClass().getName() + " outgrew its own size", e);
        }
        if (bytes.length >= MIN_BYTES_TOO_DEEP || !value.isInitialized()) {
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
            throw bad(e, bytes, offset, length);
        }
    }

    /** Refuses a number that does not fit its field. */
    @Override
    public T decodeInput(byte[] bytes, int offset, int length) {
        try {
            return decodeInput(ownFields, bytes, offset, length);
        } catch (MisreadException e) {
            throw bad(e, bytes, offset, length);
        }
    }

    /** @throws MisreadException if the job's message would hold another value than the sender's */
    T decodeInput(Map<Integer, ProtobufResolution.Field> fields, byte[] bytes, int offset, int length) {
        if (!HAS_DESCRIPTORS) {
            return decode(bytes, offset, length);
        }
        ProtobufInputs.Doubts doubts;
        try {
            doubts = ProtobufInputs.check(fields, bytes, offset, length);
        } catch (IOException e) {
            throw bad(e, bytes, offset, length);
        }
        T value = decode(bytes, offset, length);
        if (doubts.repeated().isPresent() && !readsMergedMessages) {
            throw RegistryFraming.inDoubt(
                    bytes[offset],
                    "The field " + doubts.repeated().get()
                            + " has several values, and the job would keep one. Upgrade the job:"
                            + " make it repeated if the sender has a list, or else add withMergedMessages() to its ProtobufCodec");
        }
        if (doubts.rivalled().isPresent() && !readsMergedMessages) {
            throw RegistryFraming.inDoubt(
                    bytes[offset],
                    "Two fields of the oneof " + doubts.rivalled().get()
                            + " are set, and the job would keep one. Upgrade the job:"
                            + " take them out of the oneof if the sender has done so, or else add withMergedMessages() to its ProtobufCodec");
        }
        Optional<String> doubted = doubts.fiveBytes();
        if (doubted.isPresent() && !readsFiveByteNegatives) {
            throw RegistryFraming.inDoubt(
                    bytes[offset],
                    "The number in " + doubted.get()
                            + " is either negative or too large for that field. Upgrade the job:"
                            + " add withFiveByteNegatives() to its ProtobufCodec if the sender has the job's type, or else widen the field");
        }
        Optional<String> lost = doubts.hasUnknownConstant()
                ? ProtobufFields.lackingAConstant(value).findFirst()
                : Optional.empty();
        if (lost.isPresent()) {
            throw RegistryFraming.inDoubt(
                    bytes[offset],
                    "The field " + lost.get()
                            + " has a number that the job's closed enum lacks, and would seem not to have been sent. Add the constant to that enum, and upgrade the job");
        }
        return canonical(value);
    }

    T canonical(T value) {
        if (!isForKeys
                || !HAS_DESCRIPTORS
                || unknownKeyFields == UnknownKeyFields.KEPT
                || !ProtobufFields.hasUnknown(value)) {
            return value;
        } else if (unknownKeyFields == UnknownKeyFields.DROPPED) {
            return ProtobufFields.withoutUnknown(value);
        }
        throw new UnknownSchemaException(
                Arrays.copyOf(value.toByteArray(), Math.min(value.getSerializedSize(), MAX_HEADER_BYTES)),
                "A key has a field that the job's message lacks. Upgrade the job with withUnknownKeyFields(...) on the key's"
                        + " ProtobufCodec: KEPT if that field tells keys apart or stored keys have it, and otherwise DROPPED."
                        + " A first stage that already has state can only take KEPT");
    }

    private static BadRecordException bad(Exception why, byte[] bytes, int offset, int length) {
        return new BadRecordException("not the expected Protobuf message: " + why.getMessage()
                + RegistryFraming.hintFor(bytes, offset, length));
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
