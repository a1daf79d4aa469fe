package dev.tidewater.verify.chaos.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Files that their owner may delete at any moment. */
final class LiveFiles {
    private static final int FLIPS_PER_FILE = 4;

    private LiveFiles() {}

    static Stream<File> under(File directory) {
        File[] children = directory.listFiles();
        return children == null
                ? Stream.empty()
                : Stream.of(children).flatMap(child -> child.isDirectory() ? under(child) : Stream.of(child));
    }

    /** Flips a few bits in about half the files, and returns what flips them back. That spares a file which has been uploaded again meanwhile. */
    static Repair flipBits(Path directory, RandomGenerator random) throws IOException {
        List<Repair> flipsBack = new ArrayList<>();
        for (File file :
                under(directory.toFile()).filter(_ -> random.nextBoolean()).toList()) {
            long length = file.length();
            for (int i = 0; i < FLIPS_PER_FILE && length > 0; i++) {
                long bit = random.nextLong(length * Byte.SIZE);
                flip(file.toPath(), bit, _ -> true)
                        .ifPresent(damaged -> flipsBack.add(() -> {
                            var _ = flip(file.toPath(), bit, found -> found == damaged);
                        }));
            }
        }
        return () -> {
            for (Repair flipBack : flipsBack.reversed()) {
                flipBack.run();
            }
        };
    }

    /** Returns the byte that it has written, if any. */
    private static OptionalInt flip(Path file, long bit, IntPredicate mayChange) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer one = ByteBuffer.allocate(1);
            if (channel.read(one, bit / Byte.SIZE) != 1 || !mayChange.test(one.get(0))) {
                return OptionalInt.empty();
            }
            one.put(0, (byte) (one.get(0) ^ (1 << (bit % Byte.SIZE))));
            channel.write(one.flip(), bit / Byte.SIZE);
            return OptionalInt.of(one.get(0));
        } catch (NoSuchFileException _) {
            return OptionalInt.empty();
        }
    }
}
