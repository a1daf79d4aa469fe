package dev.tidewater.verify.chaos.shop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Text behind a byte that gives its version. Each version reads the earlier ones and not the later, as in a real upgrade. */
record VersionedText(int version) implements Codec<String> {
    @Override
    public byte[] encode(String text) {
        return (version + text).getBytes(UTF_8);
    }

    @Override
    public String decode(byte[] bytes, int offset, int length) {
        if (length == 0 || bytes[offset] - '0' > version) {
            throw new BadRecordException("version " + version + " was given the state of a later one");
        }
        return new String(bytes, offset + 1, length - 1, UTF_8);
    }

    @Override
    public String format() {
        return "text/" + version;
    }

    @Override
    public Set<String> olderFormats() {
        return IntStream.range(1, version).mapToObj(older -> "text/" + older).collect(toSet());
    }

    @Override
    public Map<String, String> examples() {
        return Map.of("word", "tea");
    }
}
