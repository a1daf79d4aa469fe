package dev.tidewater.codecs;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A schema is a whole {@code .proto} file, and each record says which of its messages it holds, by their places in it. Those change
 * when a sender adds a message, so the job's is found by its name, without the package.
 */
final class ProtobufInRegistry<T extends MessageLite> implements RegistryFormat<T> {
    private static final List<Integer> FIRST_MESSAGE = List.of(0);
    private static final int DEEPEST_MESSAGE = 100;

    private final ProtobufCodec<T> body;
    private final Descriptor message;
    private final String name;
    private final byte[] path;

    ProtobufInRegistry(ProtobufCodec<T> body, T empty) {
        this.message = ((Message) empty).getDescriptorForType();
        List<Integer> indexes = new ArrayList<>();
        List<String> names = new ArrayList<>();
        for (Descriptor each = message; each != null; each = each.getContainingType()) {
            indexes.add(0, each.getIndex());
            names.add(0, each.getName());
        }
        this.body = body;
        this.name = String.join(".", names);
        this.path = pathOf(indexes);
    }

    static boolean describes(MessageLite message) {
        return message instanceof Message;
    }

    @Override
    public SchemaRegistry.Type type() {
        return SchemaRegistry.Type.PROTOBUF;
    }

    @Override
    public Optional<String> recordName() {
        return Optional.of(message.getFullName());
    }

    @Override
    public Reader<T> readerOf(SchemaText written) {
        ProtoMessages sender = new ProtoMessages(written);
        // Confluent's Python client counts as a descriptor does. Its Java client may count as the text does.
        Map<List<Integer>, String> ofDescriptor = sender.byIndexes(true);
        Map<List<Integer>, String> ofText = sender.byIndexes(false);
        if (!ofDescriptor.containsValue(name)) {
            throw new IllegalArgumentException("it has no message " + name + ", only " + ofDescriptor.values());
        }
        Map<Integer, ProtobufResolution.Field> fields = resolve(sender).fields();
        return (bytes, offset, length) -> {
            CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
            List<Integer> indexes = indexesIn(in);
            requireOwn(indexes, ofDescriptor.get(indexes), ofText.get(indexes));
            return body.decodeInput(fields, bytes, offset + in.getTotalBytesRead(), length - in.getTotalBytesRead());
        };
    }

    private void requireOwn(List<Integer> indexes, @Nullable String ofDescriptor, @Nullable String ofText) {
        String held = ofDescriptor == null ? ofText : ofDescriptor;
        if (ofText != null && name.equals(held) != name.equals(ofText)) {
            throw new UnknownSchemaException(
                    pathOf(indexes),
                    ("Its message indexes %s mean %s to a client that counts maps and groups, and %s to one that does not."
                                    + " Upgrade the job to read this id with RegistryCodec.protobuf(codec, indexes, id), and the indexes that your sender gives %s")
                            .formatted(indexes, held, ofText, name));
        } else if (!name.equals(held)) {
            throw new BadRecordException("it holds %s, and the job reads %s"
                    .formatted(held == null ? "no message of its schema" : "the message " + held, name));
        }
    }

    private ProtobufResolution resolve(ProtoMessages sender) {
        return new ProtobufResolution(message, sender, Optional.of(sender.named(name)));
    }

    @Override
    public T canonical(T value, Codec<T> stored) {
        return ((ProtobufCodec<T>) stored).canonical(value);
    }

    @Override
    public byte[] path() {
        return path;
    }

    @Override
    public Optional<byte[]> pathIn(SchemaText earlier) {
        ProtoMessages theirs = new ProtoMessages(earlier);
        return theirs.byIndexes(true).entrySet().stream()
                .filter(place ->
                        place.getValue().equals(name) && resolve(theirs).isIdentity())
                .map(place -> pathOf(place.getKey()))
                .findFirst();
    }

    private static byte[] pathOf(List<Integer> indexes) {
        return RegistryFraming.pathOf(indexes.equals(FIRST_MESSAGE) ? List.of() : indexes);
    }

    @Override
    public SchemaText schema() {
        return ProtoFiles.whole(message);
    }

    @Override
    public SchemaText essence() {
        return ProtoFiles.onlyFor(message);
    }

    @Override
    public byte[] write(T value, Codec<T> stored) {
        return stored.encodeOutput(value);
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
