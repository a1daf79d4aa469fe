package dev.tidewater.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.tidewater.api.Codec;
import java.net.URL;
import java.net.URLClassLoader;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A job whose jars are listed by hand, without Jackson's module for {@code java.time}. */
class MissingTimeJarTest {
    public static final class NeedsNone implements Supplier<String> {
        record Count(long n) {}

        record Stamp(
                @JsonSerialize(using = ToStringSerializer.class)
                Instant at) {}

        @Override
        public String get() {
            Codec<Count> counts = JsonCodec.of(Count.class);
            byte[] bytes = counts.encode(new Count(3));
            return counts.decodeInput(bytes, 0, bytes.length).n()
                    + counts.forKeys().keyFormat()
                    + new String(JsonCodec.of(Stamp.class).encodeOutput(new Stamp(Instant.EPOCH)), UTF_8);
        }
    }

    public static final class NeedsIt implements Supplier<Object> {
        record Visit(List<Instant> times) {}

        record User(Visit last) {}

        @Override
        public Object get() {
            return JsonCodec.of(User.class);
        }
    }

    @Test
    void runsIfNoTimeIsLeftToThatModule() throws Exception {
        assertThat(runWithoutTheJar(NeedsNone.class)).isEqualTo("3json{\"at\":\"1970-01-01T00:00:00Z\"}");
    }

    @Test
    void isOtherwiseToldOfTheJarWhenItMakesItsCodec() {
        assertThatThrownBy(() -> runWithoutTheJar(NeedsIt.class))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("jackson-datatype-jsr310");
    }

    private static Object runWithoutTheJar(Class<?> code) throws Exception {
        URL[] jars = Stream.of(
                        code, Codec.class, JsonCodec.class, JsonAlias.class, JsonParser.class, JsonSerialize.class)
                .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
                .toArray(URL[]::new);
        try (URLClassLoader loader = new URLClassLoader(jars, ClassLoader.getPlatformClassLoader())) {
            return ((Supplier<?>)
                            loader.loadClass(code.getName()).getConstructor().newInstance())
                    .get();
        }
    }
}
