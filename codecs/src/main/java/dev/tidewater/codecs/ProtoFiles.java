package dev.tidewater.codecs;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The files that an output registers. Generated code has no source, and registries take a descriptor in its place. */
final class ProtoFiles {
    /** Registries have these already. */
    private static final String BUILT_IN = "google/protobuf/";

    private ProtoFiles() {}

    static SchemaText whole(Descriptor message) {
        return schemaOf(message.getFile(), message.getFile().toProto(), "");
    }

    /** Its file, without the types and imports that it does not use. */
    static SchemaText onlyFor(Descriptor message) {
        Set<GenericDescriptor> used = new HashSet<>();
        addUsed(message, used);
        FileDescriptor file = message.getFile();
        FileDescriptorProto.Builder kept = file.toProto().toBuilder()
                .clearMessageType()
                .clearEnumType()
                .clearService()
                .clearExtension()
                .clearDependency()
                .clearPublicDependency()
                .clearWeakDependency();
        file.getMessageTypes().stream().filter(used::contains).forEach(each -> kept.addMessageType(each.toProto()));
        file.getEnumTypes().stream().filter(used::contains).forEach(each -> kept.addEnumType(each.toProto()));
        file.getDependencies().stream()
                .filter(imported -> declaresAny(imported, used))
                .forEach(imported -> kept.addDependency(imported.getName()));
        return schemaOf(file, kept.build(), "");
    }

    private static boolean declaresAny(FileDescriptor file, Set<GenericDescriptor> types) {
        return types.stream().anyMatch(type -> type.getFile().equals(file))
                || file.getPublicDependencies().stream().anyMatch(passedOn -> declaresAny(passedOn, types));
    }

    private static void addUsed(@Nullable Descriptor message, Set<GenericDescriptor> used) {
        if (message == null || !used.add(message)) {
            return;
        }
        addUsed(message.getContainingType(), used);
        message.getNestedTypes().forEach(nested -> addUsed(nested, used));
        for (FieldDescriptor field : message.getFields()) {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                addUsed(field.getMessageType(), used);
            } else if (field.getJavaType() == FieldDescriptor.JavaType.ENUM) {
                used.add(field.getEnumType());
                addUsed(field.getEnumType().getContainingType(), used);
            }
        }
    }

    private static SchemaText schemaOf(FileDescriptor file, FileDescriptorProto content, String importedAs) {
        return new SchemaText(
                SchemaRegistry.Type.PROTOBUF.name(),
                importedAs,
                Base64.getEncoder().encodeToString(content.toByteArray()),
                file.getDependencies().stream()
                        .filter(imported -> content.getDependencyList().contains(imported.getName()))
                        .filter(imported -> !imported.getName().startsWith(BUILT_IN))
                        .map(imported -> schemaOf(imported, imported.toProto(), imported.getName()))
                        .toList());
    }
}
