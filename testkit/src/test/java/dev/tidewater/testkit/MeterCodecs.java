package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;

/** Versions of a hand-written codec. Each is compiled and loaded apart, as a job's jar is. */
final class MeterCodecs {
    static final String SOURCE = """
            import dev.tidewater.api.*;
            import java.util.function.*;

            public class Meters {
                enum Tariff { DAY, NIGHT }

                record Meter(int used, int fed, Tariff tariff) {}

                static Runnable logic() { return () -> System.gc(); }

                static byte pack(int number) { return (byte) number; }

                public static Codec<?> codec() { return codec(1, number -> number); }

                static Codec<Meter> codec(int scale, IntUnaryOperator sign) {
                    return new Codec<>() {
                        public String format() { return "meter/1"; }

                        public byte[] encode(Meter meter) {
                            return new byte[] {pack(meter.used() * scale), pack(meter.fed()), pack(meter.tariff().ordinal())};
                        }

                        public Meter decode(byte[] bytes, int at, int length) {
                            int first = sign.applyAsInt(bytes[at]) / scale;
                            return new Meter(first, bytes[at + 1], Tariff.values()[bytes[at + 2]]);
                        }
                    };
                }
            }
            """;

    private MeterCodecs() {}

    static Codec<?> compile(String source, Path directory) {
        try {
            Path classes = Files.createTempDirectory(directory, "version");
            Path file = Files.writeString(classes.resolve("Meters.java"), source);
            String api = Codec.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .getPath();
            assertThat(ToolProvider.getSystemJavaCompiler()
                            .run(null, null, null, "-g", "-proc:none", "-cp", api, file.toString()))
                    .isZero();
            ClassLoader loader = new URLClassLoader(new URL[] {classes.toUri().toURL()}, Codec.class.getClassLoader());
            return (Codec<?>) loader.loadClass("Meters").getMethod("codec").invoke(null);
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
