package dev.tidewater.api;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says that a codec cannot tell yet whether some bytes are a value, since they name a schema that it does not have.
 *
 * <p>The record does not go to the dead letters, whatever the stage's {@link OnFailure} is. Its range waits, and the codec is asked
 * again every second or two, until it knows the schema or an operator has rejected that. Where nothing can wait, as in a read by key or an
 * import, this is a {@link BadRecordException} like any other. A codec must not throw it for bytes that it has once read.
 */
public final class UnknownSchemaException extends BadRecordException {
    private static final long serialVersionUID = 1L;

    private final byte[] header;
    private final byte[][] knownHeaders;
    private final boolean isPending;
    private final @Nullable String reason;

    /**
     * @param header the first bytes of the value, which name its schema. The very first must be the same for all the codec's schemas
     * @param knownHeaders those of the schemas that the codec reads
     */
    public UnknownSchemaException(byte[] header, List<byte[]> knownHeaders) {
        this(header, knownHeaders, false, null);
    }

    /**
     * For a codec that has looked the schema up.
     *
     * @param reason why it cannot read that schema, and what to do
     */
    public UnknownSchemaException(byte[] header, String reason) {
        this(header, List.of(), false, reason);
    }

    private UnknownSchemaException(
            byte[] header, List<byte[]> knownHeaders, boolean isPending, @Nullable String reason) {
        super((isPending
                        ? "its schema is being looked up"
                        : "its header " + HexFormat.of().formatHex(header) + " names no known schema")
                + (reason == null ? "" : ": " + reason));
        this.isPending = isPending;
        this.reason = reason;
        if (header.length == 0 && !isPending) {
            throw new IllegalArgumentException("a schema's header needs at least one byte");
        }
        this.header = header.clone();
        this.knownHeaders = knownHeaders.stream().map(byte[]::clone).toArray(byte[][]::new);
    }

    /** The codec has asked for a schema, and expects the answer at any moment. It is asked again many times a second. */
    public static UnknownSchemaException pending() {
        return new UnknownSchemaException(new byte[0], List.of(), true, null);
    }

    /** The codec gets no answer, for a reason that {@code status} shows. */
    public static UnknownSchemaException pending(String reason) {
        return new UnknownSchemaException(new byte[0], List.of(), true, reason);
    }

    /** Whether the codec has yet to learn what the schema is. Such a record is not rejected, even by an operator's verdict. */
    public boolean isPending() {
        return isPending;
    }

    public Optional<String> reason() {
        return Optional.ofNullable(reason);
    }

    /** Empty if it is pending. */
    public byte[] header() {
        return header.clone();
    }

    public List<byte[]> knownHeaders() {
        return Stream.of(knownHeaders).map(byte[]::clone).toList();
    }
}
