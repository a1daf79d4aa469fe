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

    /** Flips a few bits in about half the files, and returns what flips them back. */
    static Repair flipBits(Path directory, RandomGenerator random) throws IOException {
        List<Repair> flips = new ArrayList<>();
        for (File file :
                under(directory.toFile()).filter(_ -> random.nextBoolean()).toList()) {
            long length = file.length();
            for (int i = 0; i < FLIPS_PER_FILE && length > 0; i++) {
                long bit = random.nextLong(length * Byte.SIZE);
                flips.add(() -> flip(file.toPath(), bit));
            }
        }
        Repair flipAll = () -> {
            for (Repair flip : flips) {
                flip.run();
            }
        };
        flipAll.run();
        return flipAll;
    }

    private static void flip(Path file, long bit) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer one = ByteBuffer.allocate(1);
            if (channel.read(one, bit / Byte.SIZE) == 1) {
                one.put(0, (byte) (one.get(0) ^ (1 << (bit % Byte.SIZE))));
                channel.write(one.flip(), bit / Byte.SIZE);
            }
        } catch (NoSuchFileException _) {
            // There is nothing left to damage or mend.
        }
    }
}
