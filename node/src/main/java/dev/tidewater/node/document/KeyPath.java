package dev.tidewater.node.document;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;

/** A key's place in the API. Keys are bytes, not text, which rules out the JDK's URL codecs. */
public final class KeyPath {
    public static final String PREFIX = "/v1/keys/";

    private KeyPath() {}

    public static String of(byte[] key) {
        return PREFIX + HexFormat.of().withPrefix("%").formatHex(key);
    }

    /** Takes a path as it came off the wire, one char a byte. A plus sign stands for itself. */
    public static byte[] keyIn(String rawPath) {
        ByteArrayOutputStream key = new ByteArrayOutputStream();
        int at = PREFIX.length();
        while (at < rawPath.length()) {
            if (rawPath.charAt(at) != '%') {
                key.write(rawPath.charAt(at));
                at += 1;
            } else if (at + 3 <= rawPath.length()) {
                key.write(HexFormat.fromHexDigits(rawPath, at + 1, at + 3));
                at += 3;
            } else {
                throw new IllegalArgumentException("the key ends in half a percent escape");
            }
        }
        return key.toByteArray();
    }
}
