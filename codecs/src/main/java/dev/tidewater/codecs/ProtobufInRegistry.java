package dev.tidewater.codecs;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * A schema is a whole {@code .proto} file, and each record says which of its messages it holds, by their places in it. Those change
 * when a sender adds a message, so the job's is found by its name, without the package.
 */
final class ProtobufInRegistry<T extends MessageLite> implements RegistryFormat<T> {
    /** Registries have these already. */
    private static final String BUILT_IN = "google/protobuf/";

    private static final List<Integer> FIRST_MESSAGE = List.of(0);
    private static final int DEEPEST_MESSAGE = 100;

    private final Codec<T> body;
    private final FileDescriptor file;
    private final String name;
    private final byte[] path;

    ProtobufInRegistry(Codec<T> body, T empty) {
        Descriptor message = ((Message) empty).getDescriptorForType();
        List<Integer> indexes = new ArrayList<>();
        List<String> names = new ArrayList<>();
        for (Descriptor each = message; each != null; each = each.getContainingType()) {
            indexes.add(0, each.getIndex());
            names.add(0, each.getName());
        }
        this.body = body;
        this.file = message.getFile();
        this.name = String.join(".", names);
        this.path = RegistryFraming.pathOf(indexes.equals(FIRST_MESSAGE) ? List.of() : indexes);
    }

    static boolean describes(MessageLite message) {
        return message instanceof Message;
    }

    @Override
    public SchemaRegistry.Type type() {
        return SchemaRegistry.Type.PROTOBUF;
    }

    @Override
    public Reader<T> readerOf(SchemaText written) {
        Map<List<Integer>, String> messages = ProtoMessages.in(written.text());
        if (!messages.containsValue(name)) {
            throw new IllegalArgumentException("it has no message " + name + ", only " + messages.values());
        }
        return (bytes, offset, length) -> {
            CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
            String held = messages.get(indexesIn(in));
            if (!name.equals(held)) {
                throw new BadRecordException("it holds %s, and the job reads %s"
                        .formatted(held == null ? "no message of its schema" : "the message " + held, name));
            }
            return body.decodeInput(bytes, offset + in.getTotalBytesRead(), length - in.getTotalBytesRead());
        };
    }

    @Override
    public SchemaText schema() {
        return schemaOf(file, "");
    }

    @Override
    public byte[] write(T value, Codec<T> stored) {
        return RegistryFraming.concat(path, stored.encodeOutput(value));
    }

    /** Generated code has no source, and registries take a descriptor in its place. */
    private static SchemaText schemaOf(FileDescriptor file, String importedAs) {
        return new SchemaText(
                SchemaRegistry.Type.PROTOBUF.name(),
                importedAs,
                Base64.getEncoder().encodeToString(file.toProto().toByteArray()),
                file.getDependencies().stream()
                        .filter(imported -> !imported.getName().startsWith(BUILT_IN))
                        .map(imported -> schemaOf(imported, imported.getName()))
                        .toList());
    }

    private static List<Integer> indexesIn(CodedInputStream in) {
        try {
            int count = in.readSInt32();
            if (count == 0) {
                return FIRST_MESSAGE;
            }
            List<Integer> indexes = new ArrayList<>();
            while (indexes.size() < Math.min(count, DEEPEST_MESSAGE)) {
                indexes.add(in.readSInt32());
            }
            return indexes;
        } catch (IOException e) {
            throw new BadRecordException("it does not say which message of its schema it holds");
        }
    }
}
