package dev.tidewater.engine.storage.schema;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.JobFailure;
import dev.tidewater.engine.storage.schema.CodecPrint.Place;
import dev.tidewater.engine.storage.schema.JobSchema.Formats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The examples of a job's codecs as objects, which only a process with that code has. It runs the job's codecs. */
public final class ExampleValues {
    /** The control state has a copy for each worker. */
    private static final int MAX_BYTES = 4 << 10;

    private record Value<T>(Codec<T> codec, T value, CodecExample written) {
        /** How it fails to read some bytes as this value, if it does. A value need not have an {@code equals}. */
        Optional<String> misreading(String hex) {
            byte[] bytes = HexFormat.of().parseHex(hex);
            try {
                T read = codec.decode(bytes, 0, bytes.length);
                return Objects.deepEquals(read, value) || Arrays.equals(codec.encode(read), codec.encode(value))
                        ? Optional.empty()
                        : Optional.of("it reads them as %s, and the example is %s".formatted(read, value));
            } catch (Throwable e) {
                return Optional.of("it throws " + JobFailure.of(e));
            }
        }
    }

    private final List<Value<?>> values = new ArrayList<>();
    private final List<Place> lacking = new ArrayList<>();

    /** @throws IllegalArgumentException if a codec cannot write and read its own examples, or they are too large */
    public ExampleValues(Job job) {
        CodecPrint.codecsIn(job).forEach((place, whole) -> {
            int part = 0;
            for (Codec<?> codec : CodecCode.withParts(whole).toList()) {
                if (!codec.examples().isEmpty()) {
                    add(place, part++, codec);
                } else if (CodecCode.isHandWritten(codec)) {
                    lacking.add(place);
                    part++;
                }
            }
        });
        int bytes = written().stream()
                .mapToInt(example -> example.name().length() + example.hex().length() / 2)
                .sum();
        if (bytes > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "the examples of the job's codecs take %d bytes with their names, and may take %d; give fewer or smaller ones"
                            .formatted(bytes, MAX_BYTES));
        }
    }

    public List<CodecExample> written() {
        return values.stream().map(Value::written).toList();
    }

    /** The places that have a hand-written codec with no examples. */
    List<Place> lacking() {
        return lacking.stream().distinct().toList();
    }

    /** Why this code must not follow the code that wrote these, if it must not. */
    public Optional<String> obstacleIn(List<CodecExample> stored) {
        return stored.stream()
                .flatMap(example -> values.stream()
                        .filter(value -> value.written().hasTheValueOf(example))
                        .flatMap(value -> obstacleIn(example, value).stream()))
                .findFirst();
    }

    private static Optional<String> obstacleIn(CodecExample stored, Value<?> own) {
        Place place = stored.place();
        if (place.isOfKeys() && !own.written().hex().equals(stored.hex())) {
            return Optional.of(
                    "its stage %s writes the example '%s' of the keys of %s as other bytes than earlier code did, so stored keys would not be found; put the codec and its settings back as they were"
                            .formatted(place.stage(), stored.name(), place.name()));
        }
        return own.misreading(stored.hex())
                .map(how ->
                        "its stage %s misreads the stored bytes of the example '%s' of %s: %s. Put the codec and its settings back as they were. If only the example's value has changed, keep the old one and give the new one another name"
                                .formatted(place.stage(), stored.name(), place.name(), how));
    }

    private <T> void add(Place place, int part, Codec<T> codec) {
        Formats formats = new Formats(
                codec.format(), codec.olderFormats().stream().sorted().toList());
        new TreeMap<>(codec.examples()).forEach((name, example) -> {
            String hex;
            try {
                hex = HexFormat.of().formatHex(codec.encode(example));
            } catch (RuntimeException e) {
                throw new IllegalArgumentException(
                        "the codec of %s cannot write its example '%s': %s".formatted(place.name(), name, e), e);
            }
            Value<T> value = new Value<>(codec, example, new CodecExample(place, part, name, formats, hex));
            value.misreading(hex).ifPresent(how -> {
                throw new IllegalArgumentException("the codec of %s cannot read its own bytes for the example '%s': %s"
                        .formatted(place.name(), name, how));
            });
            values.add(value);
        });
    }
}
