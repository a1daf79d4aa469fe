package dev.tidewater.engine.storage.schema;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.wire.Field;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Picks the input records whose keys or values name certain schemas. It goes by their first bytes alone, so it means the same to every
 * build, whichever schemas that knows.
 *
 * @param ofKeys whether it looks at keys, and not at values
 * @param headers in hexadecimal
 * @param allExcept whether it picks all others that have the same first byte instead
 */
public record SchemaSelector(
        @Field(1) boolean ofKeys,
        @Field(2) List<String> headers,
        @Field(3) boolean allExcept) {
    private static final int MAX_IDS = 1_000;
    private static final HexFormat HEX = HexFormat.of();

    /**
     * @param ids as {@link #idOf} gives them
     * @throws IllegalArgumentException if they are not
     */
    public static SchemaSelector of(boolean ofKeys, List<String> ids, boolean allExcept) {
        if (ids.isEmpty() || ids.size() > MAX_IDS) {
            throw new IllegalArgumentException("name between 1 and " + MAX_IDS + " schema ids");
        }
        return new SchemaSelector(
                ofKeys,
                ids.stream().map(SchemaSelector::headerOf).distinct().sorted().toList(),
                allExcept);
    }

    public static SchemaSelector ofHeader(boolean ofKeys, byte[] header) {
        return new SchemaSelector(ofKeys, List.of(HEX.formatHex(header)), false);
    }

    /** A schema's name for operators: its number in a registry's framing, or else its whole header in hexadecimal. */
    public static String idOf(byte[] header) {
        return header.length == 1 + Integer.BYTES && header[0] == 0 && header[1] >= 0
                ? Integer.toString(ByteBuffer.wrap(header).getInt(1))
                : "0x" + HEX.formatHex(header);
    }

    public boolean picks(Records records, int index) {
        return ofKeys
                ? picks(records.data(), records.keyStarts()[index], records.keyLengths()[index])
                : picks(records.data(), records.valueStarts()[index], records.valueLengths()[index]);
    }

    public boolean picks(byte[] bytes, int start, int length) {
        for (String header : headers) {
            if (length >= header.length() / 2 && begin(bytes, start, header, header.length() / 2)) {
                return !allExcept;
            }
        }
        String any = headers.getFirst();
        return allExcept && length >= any.length() / 2 && begin(bytes, start, any, 1);
    }

    /** Follows the word "records". */
    public String describe() {
        return "whose %s has %s %s"
                .formatted(
                        ofKeys ? "key" : "value",
                        allExcept ? "any schema id but" : "the schema id",
                        headers.stream()
                                .map(header -> idOf(HEX.parseHex(header)))
                                .collect(Collectors.joining(" or ")));
    }

    private static boolean begin(byte[] bytes, int start, String header, int count) {
        for (int i = 0; i < count; i++) {
            if (Byte.toUnsignedInt(bytes[start + i]) != HexFormat.fromHexDigits(header, 2 * i, 2 * i + 2)) {
                return false;
            }
        }
        return true;
    }

    private static String headerOf(String id) {
        if (id.matches("0x([0-9a-f]{2}){1,64}")) {
            return id.substring(2);
        }
        if (id.matches("[0-9]{1,10}") && Long.parseLong(id) <= Integer.MAX_VALUE) {
            return "00" + HEX.toHexDigits(Integer.parseInt(id));
        }
        throw new IllegalArgumentException("'" + id
                + "' is not a schema id. Give it as 'tidewater status' does: a number, or 0x and a header's bytes");
    }
}
