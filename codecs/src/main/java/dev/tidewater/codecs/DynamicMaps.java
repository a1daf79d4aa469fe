package dev.tidewater.codecs;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A {@link DynamicMessage} writes a map as the list of entries that it was given, even when it is told to be deterministic. */
final class DynamicMaps {
    private DynamicMaps() {}

    static boolean mayBeIn(MessageLite empty) {
        return empty instanceof DynamicMessage message && hasMap(message.getDescriptorForType(), new HashSet<>());
    }

    /** An equal message whose maps have each key once, in order. */
    @SuppressWarnings("unchecked") // A message's own builder gives its type.
    static <T extends MessageLite> T sorted(T value) {
        return (T) sortedMessage((Message) value);
    }

    private static boolean hasMap(Descriptor type, Set<Descriptor> seen) {
        return seen.add(type)
                && type.getFields().stream()
                        .anyMatch(field ->
                                field.isMapField() || (isMessage(field) && hasMap(field.getMessageType(), seen)));
    }

    private static Message sortedMessage(Message message) {
        Message.Builder sorted = message.toBuilder();
        message.getAllFields().forEach((field, value) -> {
            if (field.isMapField()) {
                sorted.setField(field, sortedEntries(field.getMessageType(), (List<?>) value));
            } else if (isMessage(field) && field.isRepeated()) {
                sorted.setField(
                        field,
                        ((List<?>) value)
                                .stream()
                                        .map(each -> sortedMessage((Message) each))
                                        .toList());
            } else if (isMessage(field)) {
                sorted.setField(field, sortedMessage((Message) value));
            }
        });
        return sorted.buildPartial();
    }

    /** A sender may leave out an entry's key or value if that is the default, so both are set. */
    private static List<Message> sortedEntries(Descriptor type, List<?> entries) {
        FieldDescriptor key = type.findFieldByNumber(1);
        FieldDescriptor value = type.findFieldByNumber(2);
        Map<Object, Message> byKey = new TreeMap<>();
        for (Object each : entries) {
            Message entry = (Message) each;
            Message whole = DynamicMessage.newBuilder(type)
                    .setField(key, entry.getField(key))
                    .setField(value, entry.getField(value))
                    .buildPartial();
            byKey.put(entry.getField(key), sortedMessage(whole));
        }
        return List.copyOf(byKey.values());
    }

    private static boolean isMessage(FieldDescriptor field) {
        return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
    }
}
