package dev.tidewater.codecs;

import com.google.protobuf.AnyProto;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The messages of a Protobuf schema and its imports. A registry gives each as the text of a file or as its descriptor in Base64. */
final class ProtoMessages {
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]++=*+");

    /** @param fullName begins with a dot */
    record Declared(String fullName, DescriptorProto message, FileDescriptorProto file) {
        /** Whether the sender leaves out a zero that it has set. */
        boolean omitsZero(FieldDescriptorProto field) {
            return switch (file.getSyntax()) {
                case "proto3" -> !field.getProto3Optional();
                case ProtoText.EDITIONS -> ProtoPresence.isImplicit(field, file);
                default -> false;
            };
        }

        Optional<FieldDescriptorProto> field(int number) {
            return message.getFieldList().stream()
                    .filter(field -> field.getNumber() == number)
                    .findFirst();
        }

        boolean canSetBoth(int number, int otherNumber) {
            return number != otherNumber
                    && field(number)
                            .flatMap(one -> field(otherNumber).filter(other -> !shareAOneof(one, other)))
                            .isPresent();
        }

        private static boolean shareAOneof(FieldDescriptorProto one, FieldDescriptorProto other) {
            return one.hasOneofIndex() && other.hasOneofIndex() && one.getOneofIndex() == other.getOneofIndex();
        }
    }

    private final Map<String, Declared> messages = new HashMap<>();
    private final Map<String, EnumDescriptorProto> enums = new HashMap<>();
    private final String text;
    private final String scope;

    ProtoMessages(SchemaText schema) {
        this.text = schema.text();
        // A registry gives none of Google's own files.
        List.of(
                        WrappersProto.getDescriptor(),
                        TimestampProto.getDescriptor(),
                        DurationProto.getDescriptor(),
                        StructProto.getDescriptor(),
                        AnyProto.getDescriptor(),
                        FieldMaskProto.getDescriptor(),
                        EmptyProto.getDescriptor())
                .forEach(known -> add(known.toProto()));
        addImports(schema, new HashSet<>());
        this.scope = add(parse(text, true));
    }

    /**
     * The names of the file's own messages within its package, by their indexes.
     *
     * @param countsImplied whether the maps and groups in a text take up an index, as they do in a descriptor
     */
    Map<List<Integer>, String> byIndexes(boolean countsImplied) {
        Map<List<Integer>, String> names = new LinkedHashMap<>();
        list(parse(text, countsImplied).getMessageTypeList(), List.of(), "", names);
        return names;
    }

    /** @param name one of {@link #byIndexes} */
    Declared named(String name) {
        return Objects.requireNonNull(messages.get(scope + "." + name));
    }

    /** Empty if it is declared in a file that the registry did not give. */
    Optional<FieldDescriptor.Type> typeOf(FieldDescriptorProto field, Declared owner) {
        if (field.hasType()) {
            return Optional.of(FieldDescriptor.Type.valueOf(field.getType()));
        }
        return resolve(field, owner)
                .map(name -> enums.containsKey(name) ? FieldDescriptor.Type.ENUM : FieldDescriptor.Type.MESSAGE);
    }

    Optional<Declared> messageOf(FieldDescriptorProto field, Declared owner) {
        return resolve(field, owner).map(messages::get);
    }

    Optional<EnumDescriptorProto> enumOf(FieldDescriptorProto field, Declared owner) {
        return resolve(field, owner).map(enums::get);
    }

    private Optional<String> resolve(FieldDescriptorProto field, Declared owner) {
        String name = field.getTypeName();
        for (int end = owner.fullName().length();
                end >= 0;
                end = owner.fullName().lastIndexOf('.', end - 1)) {
            String full = name.startsWith(".") ? name : owner.fullName().substring(0, end) + "." + name;
            if (messages.containsKey(full) || enums.containsKey(full)) {
                return Optional.of(full);
            }
        }
        return Optional.empty();
    }

    private void addImports(SchemaText schema, Set<String> added) {
        for (SchemaText imported : schema.references()) {
            if (added.add(imported.name())) {
                addImports(imported, added);
                add(parse(imported.text(), true));
            }
        }
    }

    /** Returns the scope of its messages. */
    private String add(FileDescriptorProto file) {
        String itsScope = file.getPackage().isEmpty() ? "" : "." + file.getPackage();
        file.getEnumTypeList().forEach(each -> enums.put(itsScope + "." + each.getName(), each));
        file.getMessageTypeList().forEach(each -> add(each, itsScope, file));
        return itsScope;
    }

    private void add(DescriptorProto message, String outer, FileDescriptorProto file) {
        String name = outer + "." + message.getName();
        messages.put(name, new Declared(name, message, file));
        message.getEnumTypeList().forEach(each -> enums.put(name + "." + each.getName(), each));
        message.getNestedTypeList().forEach(each -> add(each, name, file));
    }

    private static void list(
            List<DescriptorProto> siblings, List<Integer> outer, String prefix, Map<List<Integer>, String> names) {
        for (int i = 0; i < siblings.size(); i++) {
            DescriptorProto message = siblings.get(i);
            if (!message.getOptions().getMapEntry()) {
                List<Integer> indexes = new ArrayList<>(outer);
                indexes.add(i);
                names.put(indexes, prefix + message.getName());
                list(message.getNestedTypeList(), indexes, prefix + message.getName() + ".", names);
            }
        }
    }

    private static FileDescriptorProto parse(String schema, boolean addsImplied) {
        try {
            return BASE64.matcher(schema).matches()
                    ? FileDescriptorProto.parseFrom(Base64.getDecoder().decode(schema))
                    : ProtoText.parse(schema, addsImplied);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("it is no Protobuf file: " + e.getMessage(), e);
        }
    }
}
