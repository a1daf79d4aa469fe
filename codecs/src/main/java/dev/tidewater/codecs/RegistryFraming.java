package dev.tidewater.codecs;

/** A schema registry's clients put a zero byte and a schema's id before each value. */
final class RegistryFraming {
    private RegistryFraming() {}

    /** What to add to the complaint about bytes that a bare codec could not read. */
    static String hintFor(byte[] bytes, int offset, int length) {
        return length > Integer.BYTES && bytes[offset] == 0
                ? "; it may be in a schema registry's framing, which RegistryCodec reads"
                : "";
    }
}
