package dev.tidewater.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One header of a Kafka record. A record may have several of one name. Its bytes must not be changed. */
public record Header(String name, byte @Nullable [] bytes) {
    // In a compact constructor, the class file would not say that the bytes may be null.
    public Header(String name, byte @Nullable [] bytes) {
        this.name = Objects.requireNonNull(name, "a header needs a name");
        this.bytes = bytes;
    }

    /** One whose bytes are this text in UTF-8. */
    public Header(String name, String text) {
        this(name, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Its bytes as UTF-8, or the empty text if it has none. */
    public String text() {
        return bytes == null ? "" : new String(bytes, StandardCharsets.UTF_8);
    }

    static Optional<Header> lastOf(List<Header> headers, String name) {
        for (int i = headers.size() - 1; i >= 0; i--) {
            if (headers.get(i).name.equals(name)) {
                return Optional.of(headers.get(i));
            }
        }
        return Optional.empty();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Header header && name.equals(header.name) && Arrays.equals(bytes, header.bytes);
    }

    @Override
    public int hashCode() {
        return 31 * name.hashCode() + Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return "Header[name=" + name + ", value=" + text() + "]";
    }
}
