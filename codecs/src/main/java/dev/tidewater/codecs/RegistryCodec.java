package dev.tidewater.codecs;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.UnknownSchemaException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * JSON or Protobuf in a schema registry's framing: a zero byte and a schema's id before each value. No registry is asked, so the ids
 * are named here, and a record with another id {@linkplain UnknownSchemaException waits}. For Avro, see {@link AvroCodec#registered}.
 * A {@link SchemaRegistryCodec} asks the registry instead.
 */
public final class RegistryCodec<T> implements Codec<T> {
    /** Stands for the path to the first message of a file. */
    private static final byte[] FIRST_MESSAGE = {0};

    /** The same path as some clients write it: a count of one, and the index 0. */
    private static final byte[] FIRST_MESSAGE_IN_FULL = {2, 0};

    private final Codec<T> body;

    /** It writes the first. */
    private final List<Integer> ids;

    /** The ways to write what comes between the id and the body. It writes the first. */
    private final List<ByteBuffer> paths;

    private final Set<ByteBuffer> headers;
    private final byte[] prefix;

    private volatile @Nullable Codec<T> canonical;

    private RegistryCodec(Codec<T> body, List<Integer> ids, List<ByteBuffer> paths) {
        this.body = body;
        this.ids = ids;
        this.paths = paths;
        this.headers = ids.stream()
                .map(id -> ByteBuffer.wrap(RegistryFraming.headerOf(id)))
                .collect(Collectors.toSet());
        this.prefix = prefixOf(ids.get(0));
    }

    /** As in {@code RegistryCodec.json(JsonCodec.of(Order.class), 7, 4)}, which writes the id 7, and reads 7 and 4. */
    public static <T> RegistryCodec<T> json(Codec<T> json, int id, int... otherIds) {
        return new RegistryCodec<>(json, listOf(id, otherIds), List.of(ByteBuffer.allocate(0)));
    }

    /** For the first message of its {@code .proto} file. */
    public static <T> RegistryCodec<T> protobuf(Codec<T> protobuf, int id, int... otherIds) {
        return protobuf(protobuf, List.of(0), id, otherIds);
    }

    /**
     * For any message of its file. A record that holds another of the file's messages is a bad record.
     *
     * @param messageIndexes where the message is declared: {@code [2]} for the file's third, and {@code [2, 0]} for the first within that
     */
    public static <T> RegistryCodec<T> protobuf(
            Codec<T> protobuf, List<Integer> messageIndexes, int id, int... otherIds) {
        if (messageIndexes.isEmpty() || messageIndexes.stream().anyMatch(index -> index < 0)) {
            throw new IllegalArgumentException(
                    "a message is named by one or more indexes from 0 up, not by " + messageIndexes);
        }
        Stream<byte[]> paths = messageIndexes.equals(List.of(0))
                ? Stream.of(FIRST_MESSAGE, FIRST_MESSAGE_IN_FULL)
                : Stream.of(RegistryFraming.pathOf(messageIndexes));
        return new RegistryCodec<>(
                protobuf, listOf(id, otherIds), paths.map(ByteBuffer::wrap).toList());
    }

    @Override
    public byte[] encode(T value) {
        return RegistryFraming.concat(prefix, body.encode(value));
    }

    @Override
    public byte[] encodeOutput(T value) {
        return RegistryFraming.concat(prefix, body.encodeOutput(value));
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        int framing = framingBytes(bytes, offset, length);
        return body.decode(bytes, offset + framing, length - framing);
    }

    @Override
    public T decodeInput(byte[] bytes, int offset, int length) {
        int framing = framingBytes(bytes, offset, length);
        try {
            return body.decodeInput(bytes, offset + framing, length - framing);
        } catch (UnknownSchemaException e) {
            throw RegistryFraming.underItsId(e, bytes, offset);
        }
    }

    @Override
    public Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
        int framing = framingBytes(bytes, offset, length);
        return body.unreadFieldIn(bytes, offset + framing, length - framing);
    }

    @Override
    public boolean readsSeveralSchemas() {
        return ids.size() > 1 || body.readsSeveralSchemas();
    }

    @Override
    public boolean hasSeveralSpellings() {
        return body.hasSeveralSpellings();
    }

    @Override
    public Codec<T> forKeys() {
        return new RegistryCodec<>(body.forKeys(), ids, paths);
    }

    @Override
    public Codec<T> canonical() {
        Codec<T> made = canonical;
        if (made == null) {
            made = new RegistryCodec<>(body.canonical(), ids, paths);
            canonical = made;
        }
        return made;
    }

    @Override
    public String format() {
        return formatOf(ids.get(0));
    }

    @Override
    public String keyFormat() {
        return format() + "/" + body.keyFormat();
    }

    @Override
    public Set<String> olderFormats() {
        return ids.stream().skip(1).map(this::formatOf).collect(Collectors.toSet());
    }

    @Override
    public List<Codec<?>> parts() {
        return List.of(body);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RegistryCodec<?> that
                && body.equals(that.body)
                && ids.equals(that.ids)
                && paths.equals(that.paths);
    }

    @Override
    public int hashCode() {
        return Objects.hash(body, ids, paths);
    }

    private int framingBytes(byte[] bytes, int offset, int length) {
        if (!headers.contains(ByteBuffer.wrap(bytes, offset, Math.min(length, RegistryFraming.HEADER_BYTES)))) {
            throw RegistryFraming.refusalOf(bytes, offset, length, headers);
        }
        int rest = length - RegistryFraming.HEADER_BYTES;
        for (ByteBuffer path : paths) {
            if (path.equals(
                    ByteBuffer.wrap(bytes, offset + RegistryFraming.HEADER_BYTES, Math.min(rest, path.capacity())))) {
                return RegistryFraming.HEADER_BYTES + path.capacity();
            }
        }
        throw new BadRecordException(
                "it holds another message of its Protobuf schema than the one whose indexes RegistryCodec.protobuf(...) was given");
    }

    private String formatOf(int id) {
        return "registry/" + HexFormat.of().formatHex(prefixOf(id));
    }

    private byte[] prefixOf(int id) {
        ByteBuffer path = paths.get(0).duplicate();
        return ByteBuffer.allocate(RegistryFraming.HEADER_BYTES + path.capacity())
                .put(RegistryFraming.headerOf(id))
                .put(path)
                .array();
    }

    private static List<Integer> listOf(int id, int[] otherIds) {
        return IntStream.concat(IntStream.of(id), IntStream.of(otherIds))
                .distinct()
                .boxed()
                .toList();
    }
}
