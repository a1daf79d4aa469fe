package dev.tidewater.codecs;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnknownFieldSet;
import dev.tidewater.api.BadRecordException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What needs a message's descriptor. The lite runtime has none, and cannot load this class. */
final class ProtobufFields {
    /** The type of a field, of one element of a repeated field, or of a whole message. */
    private sealed interface Type {}

    private record Whole(Descriptor message) implements Type {}

    private record Repeated(Type element) implements Type {}

    private record Constants(EnumDescriptor type) implements Type {}

    private record Scalar(String label) implements Type {}

    private ProtobufFields() {}

    static String describe(MessageLite example) {
        return example instanceof Message message
                ? Shape.<Type>describe(new Whole(message.getDescriptorForType()), ProtobufFields::shapeOf)
                : "";
    }

    /** Protobuf takes a field that is written as another type for an unknown one, and would give its default instead. */
    static void requireDeclaredTypes(Object value) {
        if (!(value instanceof Message message)) {
            return;
        }
        UnknownFieldSet unknown = message.getUnknownFields();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (unknown.hasField(field.getNumber()) && isOfAnotherType(unknown.getField(field.getNumber()), field)) {
                throw new BadRecordException("not the expected Protobuf message: field " + field.getNumber()
                        + " is not written as the type of " + field.getFullName());
            }
            if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
                continue;
            }
            if (field.isRepeated()) {
                ((List<?>) message.getField(field)).forEach(ProtobufFields::requireDeclaredTypes);
            } else if (message.hasField(field)) {
                requireDeclaredTypes(message.getField(field));
            }
        }
    }

    static boolean hasUnknown(Object value) {
        if (value instanceof Message message) {
            Descriptor type = message.getDescriptorForType();
            return message.getUnknownFields().asMap().keySet().stream()
                            .anyMatch(
                                    number -> type.findFieldByNumber(number) == null && !type.isExtensionNumber(number))
                    || message.getAllFields().values().stream().anyMatch(ProtobufFields::hasUnknown);
        }
        return value instanceof List<?> elements && elements.stream().anyMatch(ProtobufFields::hasUnknown);
    }

    /** The names of the fields whose constant the parser has put among the unknown fields, as it does if their enum is closed. */
    static Stream<String> lackingAConstant(Object value) {
        if (value instanceof Message message) {
            return Stream.concat(
                    message.getUnknownFields().asMap().keySet().stream()
                            .map(message.getDescriptorForType()::findFieldByNumber)
                            .filter(Objects::nonNull)
                            .map(FieldDescriptor::getFullName),
                    message.getAllFields().values().stream().flatMap(ProtobufFields::lackingAConstant));
        }
        return value instanceof List<?> elements
                ? elements.stream().flatMap(ProtobufFields::lackingAConstant)
                : Stream.empty();
    }

    @SuppressWarnings("unchecked") // A message's own parser gives its type.
    static <T extends MessageLite> T withoutUnknown(T value) {
        try {
            return (T) DiscardUnknownFieldsParser.wrap(((Message) value).getParserForType())
                    .parseFrom(value.toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new BadRecordException("a key cannot be read again: " + e.getMessage());
        }
    }

    /** A closed enum's unknown constant is kept among the unknown fields too, and so is a map's entry that has one. */
    private static boolean isOfAnotherType(UnknownFieldSet.Field found, FieldDescriptor declared) {
        return !found.getFixed32List().isEmpty()
                || !found.getFixed64List().isEmpty()
                || !found.getGroupList().isEmpty()
                || (!found.getVarintList().isEmpty() && declared.getType() != FieldDescriptor.Type.ENUM)
                || (!found.getLengthDelimitedList().isEmpty() && !declared.isMapField());
    }

    private static Shape<Type> shapeOf(Type type) {
        if (type instanceof Scalar scalar) {
            return Shape.of(scalar.label());
        }
        if (type instanceof Repeated repeated) {
            return new Shape<>("list", Map.of("element", repeated.element()));
        }
        Map<String, Type> members = new LinkedHashMap<>();
        if (type instanceof Constants constants) {
            constants.type().getValues().stream()
                    .sorted(Comparator.comparingInt(EnumValueDescriptor::getNumber))
                    .forEach(value -> members.put(value.getNumber() + "=" + value.getName(), new Scalar("any")));
            return new Shape<>("constants", members);
        }
        ((Whole) type)
                .message().getFields().stream()
                        .sorted(Comparator.comparingInt(FieldDescriptor::getNumber))
                        .forEach(field -> members.put(
                                field.getNumber() + "=" + field.getName() + oneofOrMarkOf(field),
                                field.isRepeated() ? new Repeated(elementOf(field)) : elementOf(field)));
        return new Shape<>("message", members);
    }

    /** A map is written as a list of messages, but does not read like one. */
    private static String oneofOrMarkOf(FieldDescriptor field) {
        if (field.isRepeated() && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
            return field.isMapField() ? "=%map" : "=%list";
        }
        OneofDescriptor oneof = field.getRealContainingOneof();
        return oneof == null ? "" : "=" + oneof.getName();
    }

    private static Type elementOf(FieldDescriptor field) {
        return switch (field.getType()) {
            case MESSAGE, GROUP -> new Whole(field.getMessageType());
            case ENUM -> new Constants(field.getEnumType());
            case INT32 -> new Scalar("int");
            case INT64 -> new Scalar("long");
            default -> new Scalar(field.getType().name().toLowerCase(Locale.ROOT));
        };
    }

    /** False also if it has no descriptor to tell by. A comparison with what is read back would miss its extensions. */
    static boolean hasOnlyWholeText(Object value) {
        if (value instanceof Message message) {
            return message.getAllFields().values().stream().allMatch(ProtobufFields::hasOnlyWholeText);
        } else if (value instanceof List<?> elements) {
            return elements.stream().allMatch(ProtobufFields::hasOnlyWholeText);
        } else if (value instanceof String text) {
            return text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
        }
        return !(value instanceof MessageLite);
    }
}
