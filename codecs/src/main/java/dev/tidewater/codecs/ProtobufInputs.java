package dev.tidewater.codecs;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.tidewater.codecs.ProtobufResolution.Field;
import java.io.IOException;
import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Walks an input without building it, to see that the job's types give each value as it was sent, and that it fits the heap.
 * Protobuf's parser goes by wire types alone: it cuts an {@code int64} to an {@code int32}, and keeps the last of a list.
 */
final class ProtobufInputs {
    /** As in the parser. */
    private static final int MAX_DEPTH = 100;

    /** An unknown field has a tree's entry and five lists. */
    private static final int UNKNOWN_FIELD_BYTES = 3 * HeapBudget.OBJECT_BYTES;

    private final CodedInputStream in;
    private final HeapBudget heap = HeapBudget.ofAnInput();
    private Optional<String> doubted = Optional.empty();
    private Optional<String> repeated = Optional.empty();
    private Optional<String> rivalled = Optional.empty();
    private boolean hasUnknownConstant;

    /**
     * What only the codec can judge.
     *
     * @param fiveBytes the name of a field whose five bytes may be a negative {@code int32}, which only a schema tells from a large number
     * @param repeated the name of a single field that came twice in a row, as a sender's list does
     * @param rivalled the name of a {@code oneof} of which two fields came
     * @param hasUnknownConstant whether one of the job's enums lacks a number that was sent
     */
    record Doubts(
            Optional<String> fiveBytes,
            Optional<String> repeated,
            Optional<String> rivalled,
            boolean hasUnknownConstant) {}

    private ProtobufInputs(CodedInputStream in) {
        this.in = in;
    }

    /** @throws MisreadException if a value would change */
    static Doubts check(Map<Integer, Field> fields, byte[] bytes, int offset, int length) throws IOException {
        ProtobufInputs input = new ProtobufInputs(CodedInputStream.newInstance(bytes, offset, length));
        input.walk(fields, 0);
        return new Doubts(input.doubted, input.repeated, input.rivalled, input.hasUnknownConstant);
    }

    private void walk(Map<Integer, Field> fields, int depth) throws IOException {
        if (depth > MAX_DEPTH) {
            throw new IOException("it has more than " + MAX_DEPTH + " levels of nesting");
        }
        heap.charge(HeapBudget.TEXT_BYTES + Long.BYTES * fields.size());
        BitSet seen = new BitSet(0);
        int lastTag = 0;
        for (int tag = in.readTag(); tag != 0; lastTag = tag, tag = in.readTag()) {
            int wireType = WireFormat.getTagWireType(tag);
            if (wireType == WireFormat.WIRETYPE_END_GROUP) {
                break;
            }
            Field field = fields.get(WireFormat.getTagFieldNumber(tag));
            if (field != null && wireType == WireFormat.WIRETYPE_START_GROUP) {
                field = field.asDelimited();
            }
            if (field != null && wireType == wireTypeOf(field.written())) {
                if (field.isWrittenRepeated() && !field.read().isRepeated()) {
                    require(!seen.get(field.read().getIndex()), field);
                    seen.set(field.read().getIndex());
                }
                if (tag == lastTag && !field.isDeclared() && !field.read().isRepeated()) {
                    repeated = Optional.of(field.read().getFullName());
                }
                if (!field.rivals().isEmpty()) {
                    if (field.rivals().intersects(seen)) {
                        onRival(field);
                    }
                    seen.set(field.read().getIndex());
                }
                if (field.hasOtherDefault()) {
                    seen.set(field.read().getIndex());
                }
                walkValue(field, depth);
            } else if (field != null
                    && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
                    && field.isWrittenRepeated()
                    && field.written() != FieldDescriptor.Type.GROUP) {
                require(field.read().isRepeated(), field);
                int outer = in.pushLimit(in.readRawVarint32());
                while (!in.isAtEnd()) {
                    walkValue(field, depth);
                }
                in.popLimit(outer);
            } else {
                heap.charge(tag == lastTag ? HeapBudget.TEXT_BYTES : UNKNOWN_FIELD_BYTES);
                if (wireType == WireFormat.WIRETYPE_START_GROUP) {
                    walk(Map.of(), depth + 1);
                } else {
                    in.skipField(tag);
                }
            }
        }
        for (Field field : fields.values()) {
            if (field.hasOtherDefault() && !seen.get(field.read().getIndex())) {
                throw new MisreadException("a record leaves out the field "
                        + field.read().getFullName() + ", for which the job has another default");
            }
        }
    }

    private void onRival(Field field) {
        String oneof = field.read().getContainingOneof().getFullName();
        if (field.isDeclared()) {
            throw new MisreadException("a record sets two fields of the job's oneof " + oneof);
        }
        rivalled = Optional.of(oneof);
    }

    private void walkValue(Field field, int depth) throws IOException {
        FieldDescriptor.Type written = field.written();
        FieldDescriptor.Type read = field.read().getType();
        require(wireTypeOf(written) == wireTypeOf(read), field);
        switch (wireTypeOf(written)) {
            case WireFormat.WIRETYPE_VARINT -> checkNumber(in.readRawVarint64(), field);
            case WireFormat.WIRETYPE_FIXED32 -> checkNumber(Integer.toUnsignedLong(in.readFixed32()), field);
            case WireFormat.WIRETYPE_FIXED64 -> checkNumber(in.readFixed64(), field);
            case WireFormat.WIRETYPE_START_GROUP -> walk(field.within(), depth + 1);
            default -> {
                require(
                        written == read || written == FieldDescriptor.Type.BYTES || read == FieldDescriptor.Type.BYTES,
                        field);
                int length = in.readRawVarint32();
                if (read == FieldDescriptor.Type.MESSAGE) {
                    int outer = in.pushLimit(length);
                    walk(field.within(), depth + 1);
                    in.popLimit(outer);
                } else {
                    heap.charge(HeapBudget.TEXT_BYTES);
                    in.skipRawBytes(length);
                }
            }
        }
    }

    private void checkNumber(long bits, Field field) throws IOException {
        heap.charge(Long.BYTES);
        FieldDescriptor.Type written = field.written();
        FieldDescriptor.Type read = field.read().getType();
        hasUnknownConstant |=
                read == FieldDescriptor.Type.ENUM && field.read().getEnumType().findValueByNumber((int) bits) == null;
        if (!field.isDeclared() && bits >>> (Integer.SIZE - 1) == 1 && isInt32(read)) {
            doubted = Optional.of(field.read().getFullName());
            return;
        }
        long sent = field.isDeclared() && isInt32(written) ? (int) bits : valueOf(bits, written);
        boolean meansTheSame = written == read
                || bits == 0
                || (!isFloating(written)
                        && !isFloating(read)
                        && sent == valueOf(bits, read)
                        && (sent >= 0 || isUnsigned64(written) == isUnsigned64(read)));
        require((field.isDeclared() && written == read) || (meansTheSame && fits(sent, read)), field);
    }

    private static long valueOf(long bits, FieldDescriptor.Type type) {
        return switch (type) {
            case SINT32, SINT64 -> CodedInputStream.decodeZigZag64(bits);
            case SFIXED32 -> (int) bits;
            default -> bits;
        };
    }

    private static boolean fits(long value, FieldDescriptor.Type type) {
        return switch (type) {
            case INT32, SINT32, ENUM -> value == (int) value;
            case UINT32 -> value >>> Integer.SIZE == 0;
            case BOOL -> value >>> 1 == 0;
            default -> true;
        };
    }

    private static boolean isInt32(FieldDescriptor.Type type) {
        return type == FieldDescriptor.Type.INT32 || type == FieldDescriptor.Type.ENUM;
    }

    private static boolean isFloating(FieldDescriptor.Type type) {
        return type == FieldDescriptor.Type.FLOAT || type == FieldDescriptor.Type.DOUBLE;
    }

    private static boolean isUnsigned64(FieldDescriptor.Type type) {
        return type == FieldDescriptor.Type.UINT64 || type == FieldDescriptor.Type.FIXED64;
    }

    private static int wireTypeOf(FieldDescriptor.Type type) {
        return switch (type) {
            case FLOAT, FIXED32, SFIXED32 -> WireFormat.WIRETYPE_FIXED32;
            case DOUBLE, FIXED64, SFIXED64 -> WireFormat.WIRETYPE_FIXED64;
            case STRING, BYTES, MESSAGE -> WireFormat.WIRETYPE_LENGTH_DELIMITED;
            case GROUP -> WireFormat.WIRETYPE_START_GROUP;
            default -> WireFormat.WIRETYPE_VARINT;
        };
    }

    private static void require(boolean isExact, Field field) {
        if (!isExact) {
            String sent = nameOf(field.written(), field.isWrittenRepeated());
            String read = nameOf(field.read().getType(), field.read().isRepeated());
            throw new MisreadException("the %s in the field %s would change if it were read as the job's %s"
                    .formatted(sent.equals(read) ? "number" : sent, field.read().getFullName(), read));
        }
    }

    private static String nameOf(FieldDescriptor.Type type, boolean isRepeated) {
        return (isRepeated ? "repeated " : "") + type.name().toLowerCase(Locale.ROOT);
    }
}
