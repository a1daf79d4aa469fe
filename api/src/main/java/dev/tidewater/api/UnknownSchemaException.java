package dev.tidewater.api;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says that a codec cannot tell yet whether some bytes are a value, since they name a schema that it does not have.
 *
 * <p>The record does not go to the dead letters, whatever the stage's {@link OnFailure} is. Its range waits, and the codec is asked
 * again every second or two, until it knows the schema or an operator has rejected that. Where nothing can wait, as in a read by key or an
 * import, this is a {@link BadRecordException} like any other. A codec must not throw it for a schema that it has once read.
 */
public final class UnknownSchemaException extends BadRecordException {
    private static final long serialVersionUID = 1L;

    private final byte[] header;
    private final byte[][] knownHeaders;

    /**
     * @param header the first bytes of the value, which name its schema. The very first must be the same for all the codec's schemas
     * @param knownHeaders those of the schemas that the codec reads
     */
    public UnknownSchemaException(byte[] header, List<byte[]> knownHeaders) {
        super("its header " + HexFormat.of().formatHex(header) + " names no known schema");
        if (header.length == 0) {
            throw new IllegalArgumentException("a schema's header needs at least one byte");
        }
        this.header = header.clone();
        this.knownHeaders = knownHeaders.stream().map(byte[]::clone).toArray(byte[][]::new);
    }

    public byte[] header() {
        return header.clone();
    }

    public List<byte[]> knownHeaders() {
        return Stream.of(knownHeaders).map(byte[]::clone).toList();
    }
}
