package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.JobProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packs the {@link Numbering} job as its author would. */
final class NumberingJar {
    private NumberingJar() {}

    static Path writeTo(Path directory) throws IOException {
        Path jar = directory.resolve("numbering.jar");
        String name = Numbering.class.getName().replace('.', '/') + ".class";
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar));
                var in = Numbering.class.getResourceAsStream("/" + name)) {
            out.putNextEntry(new JarEntry("META-INF/services/" + JobProvider.class.getName()));
            out.write(Numbering.class.getName().getBytes(UTF_8));
            out.putNextEntry(new JarEntry(name));
            in.transferTo(out);
        }
        return jar;
    }
}
