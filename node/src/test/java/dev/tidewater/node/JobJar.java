package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.JobProvider;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packs a job that is among the tests' classes as a user would. */
final class JobJar {
    private JobJar() {}

    /** The library's own jar. */
    static Path holding(Class<?> library) throws URISyntaxException {
        return Path.of(
                library.getProtectionDomain().getCodeSource().getLocation().toURI());
    }

    static Path write(Path jar, Class<? extends JobProvider> job, Class<?>... libraries) throws IOException {
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
            out.putNextEntry(new JarEntry("META-INF/services/" + JobProvider.class.getName()));
            out.write(job.getName().getBytes(UTF_8));
            add(out, job.getNestMembers());
            add(out, libraries);
        }
        return jar;
    }

    /** A jar that holds no job. */
    static void writeClasses(Path jar, Class<?>... types) throws IOException {
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
            add(out, types);
        }
    }

    private static void add(JarOutputStream out, Class<?>... types) throws IOException {
        for (Class<?> type : types) {
            String name = type.getName().replace('.', '/') + ".class";
            out.putNextEntry(new JarEntry(name));
            try (var in = type.getResourceAsStream("/" + name)) {
                in.transferTo(out);
            }
        }
    }
}
