package dev.tidewater.node.document;

/** Where a scan goes on, for a cursor that is too long for a URL. */
public record ScanFrom(String cursor) {
    /** A cursor holds a key and a map's key, which one call can write together, in Base64. */
    public static final int MAX_BYTES = 16 << 20;
}
