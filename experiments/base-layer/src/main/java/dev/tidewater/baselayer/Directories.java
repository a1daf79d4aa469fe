package dev.tidewater.baselayer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Measures and removes scratch directories. */
final class Directories {
    private Directories() {}

    static List<Path> filesIn(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    static long bytesIn(Path directory) throws IOException {
        return filesIn(directory).stream().mapToLong(it -> it.toFile().length()).sum();
    }

    static void remove(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            for (Path file : filesIn(path)) {
                remove(file);
            }
        }
        Files.deleteIfExists(path);
    }
}
