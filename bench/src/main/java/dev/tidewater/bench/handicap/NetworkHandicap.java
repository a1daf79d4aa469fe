package dev.tidewater.bench.handicap;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * What the network between workers costs.
 *
 * @param cpuNanosPerByte paid by the sender, and again by the receiver
 * @param bulkBytesPerSecond the most that a worker can send in the background; 0 for no limit
 */
public record NetworkHandicap(long roundTripNanos, long cpuNanosPerByte, long bulkBytesPerSecond) {
    public static final NetworkHandicap NONE = new NetworkHandicap(0, 0, 0);

    private static final List<Class<?>> AGENT_CLASSES =
            List.of(NetworkAgent.class, NetworkHandicap.class, SlowNetwork.class, Wire.class);

    /** Writes a Java agent to this directory, and returns the option that makes a worker's JVM load it. */
    public String installIn(Path directory) {
        Path jar = directory.resolve("slow-network.jar");
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", NetworkAgent.class.getName());
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            for (Class<?> host : AGENT_CLASSES) {
                for (Class<?> member : host.getNestMembers()) {
                    copy(member, out);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + jar, e);
        }
        return "-javaagent:" + jar + "=" + roundTripNanos + ":" + cpuNanosPerByte + ":" + bulkBytesPerSecond;
    }

    static NetworkHandicap parse(String agentArgument) {
        String[] numbers = agentArgument.split(":", -1);
        return new NetworkHandicap(Long.parseLong(numbers[0]), Long.parseLong(numbers[1]), Long.parseLong(numbers[2]));
    }

    private static void copy(Class<?> type, JarOutputStream out) throws IOException {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (InputStream in = Objects.requireNonNull(type.getResourceAsStream("/" + name), name)) {
            in.transferTo(out);
        }
    }
}
