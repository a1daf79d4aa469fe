package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.controller.log.SchemaHistory;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.checkpoint.StateNote;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.Trust;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.wire.WireFormat;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        String api =
                Codec.class.getProtectionDomain().getCodeSource().getLocation().getPath();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-g", "-proc:none", "-cp", api, file.toString()))
                .isZero();
        ClassLoader loader = new URLClassLoader(new URL[] {classes.toUri().toURL()}, Codec.class.getClassLoader());
        return (Codec<?>) loader.loadClass("Meters").getMethod("codec").invoke(null);
    }
 catch (IOException | ReflectiveOperationException e) { throw new IllegalStateException(e); }
}
}
