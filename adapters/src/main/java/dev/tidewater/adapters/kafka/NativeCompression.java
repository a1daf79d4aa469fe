package dev.tidewater.adapters.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The native libraries for zstd and Snappy. Each is copied from its jar to a directory and loaded from there, which a file system that
 * is mounted {@code noexec} forbids. LZ4 falls back to Java by itself, and the JDK has gzip.
 */
public final class NativeCompression {
    private static final Logger LOG = LoggerFactory.getLogger(NativeCompression.class);
    private static final List<CompressionType> NATIVE = List.of(CompressionType.ZSTD, CompressionType.SNAPPY);
    private static final List<String> DIRECTORY_PROPERTIES = List.of("ZstdTempFolder", "org.xerial.snappy.tempdir");

    private NativeCompression() {}

    /**
     * Loads them through the first directory that may hold programs: the process's own, the temporary one or the current one. It must
     * be called before anything reads Kafka or uses Netty. A failure is only logged, since most topics need neither library.
     */
    public static void load(Optional<Path> ownDirectory) {
        Stream<Path> shared = Stream.of("java.io.tmpdir", "user.dir").map(name -> Path.of(System.getProperty(name)));
        Optional<Path> directory = Stream.concat(ownDirectory.stream(), shared)
                .flatMap(parent -> createForPrograms(parent).stream())
                .findFirst();
        directory.ifPresent(path ->
                DIRECTORY_PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, path.toString())));
        // Netty loads its libraries for epoll and TLS later, and deletes the files by itself.
        directory.ifPresent(path ->
                System.getProperties().putIfAbsent("io.netty.native.workdir", String.valueOf(path.getParent())));
        problems().forEach(problem -> LOG.warn("Some records may be unreadable, since {}", problem));
        directory.ifPresent(NativeCompression::delete);
    }

    /** Why this process cannot unpack sound records, for each compression that it cannot. */
    static List<String> problems() {
        return NATIVE.stream().flatMap(type -> problemWith(type).stream()).toList();
    }

    /** Packs and unpacks a record to find out. */
    static Optional<String> problemWith(CompressionType type) {
        try {
            MemoryRecords.withRecords(Compression.of(type).build(), new SimpleRecord(0, new byte[1]))
                    .records()
                    .forEach(_ -> {});
            return Optional.empty();
        } catch (KafkaException | LinkageError e) {
            return Optional.of("this process cannot load the native library for " + type + " ("
                    + e.toString().lines().findFirst().orElse("")
                    + "). Start it again with a --dir, a java.io.tmpdir or a current directory that it can write and that is"
                    + " not mounted noexec");
        }
    }

    private static Optional<Path> createForPrograms(Path parent) {
        try {
            Path directory = Files.createTempDirectory(parent, "tidewater-native-");
            Path probe = Files.createFile(directory.resolve("probe"));
            if (probe.toFile().setExecutable(true) && Files.isExecutable(probe)) {
                return Optional.of(directory);
            }
            delete(directory);
        } catch (IOException e) {
            LOG.debug("Cannot put native libraries in {}", parent, e);
        }
        return Optional.empty();
    }

    /** A library that is loaded needs no file, and a process that is killed later would leave them behind. */
    private static void delete(Path directory) {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
            Files.delete(directory);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", directory, e.toString());
        }
    }
}
