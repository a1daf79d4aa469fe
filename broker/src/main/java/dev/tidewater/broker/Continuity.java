package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Tells a restart of the process from a return with an old disk, which nothing on the disk could. While a node runs, it
 * counts ticks both on its disk and in the machine's memory. A disk that was rolled back has too few, and a copy of the
 * files has other inodes. After a reboot there is no proof, which is right, since writes that were not flushed may be gone.
 */
final class Continuity {
    static final Path SHARED_MEMORY = Path.of("/dev/shm");

    private static final Duration TICK = Duration.ofMillis(20);

    private final Disk disk;
    private final Path onDisk;
    private final Path inMemory;

    Continuity(Disk disk, Path memory) {
        this.disk = disk;
        onDisk = disk.logs().resolve("tidewater.ticks");
        String place = disk.logs().normalize().toString();
        inMemory = memory.resolve("tidewater-broker-" + UUID.nameUUIDFromBytes(place.getBytes(UTF_8)));
    }

    /** Whether the disk is just as the last run left it, and that run had caught up. */
    boolean isProven() {
        try {
            byte[] remembered = Files.readAllBytes(inMemory);
            byte[] stored = Files.readAllBytes(onDisk);
            return Files.getOwner(inMemory, NOFOLLOW_LINKS).equals(Files.getOwner(onDisk))
                    && remembered.length > Long.BYTES
                    && stored.length == remembered.length
                    && ticks(stored) >= ticks(remembered)
                    && run(stored).equals(run(remembered))
                    && run(stored).startsWith(identity());
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }

    /** Before an unproven disk is used, since the proven one may come back afterwards. */
    void forget() throws IOException {
        Files.deleteIfExists(inMemory);
    }

    /** Ticks until the process ends. Where that cannot be done, the next start has no proof. */
    void keepProving() throws IOException {
        try {
            Ticker ticker = begin();
            Thread.ofPlatform().name("continuity").daemon().start(ticker::run);
        } catch (IOException | UnsupportedOperationException e) {
            forget();
            System.out.println("The next start will have to check this disk with the other brokers: " + e);
        }
    }

    Ticker begin() throws IOException {
        byte[] run = (identity() + UUID.randomUUID()).getBytes(UTF_8);
        byte[] first =
                ByteBuffer.allocate(Long.BYTES + run.length).putLong(0).put(run).array();
        forget();
        Files.write(onDisk, first);
        Files.write(inMemory, first, CREATE_NEW, WRITE);
        return new Ticker(FileChannel.open(onDisk, CREATE, WRITE), FileChannel.open(inMemory, WRITE, NOFOLLOW_LINKS));
    }

    /** No program can choose a file's inode or its time of change. */
    private String identity() throws IOException {
        return new TreeMap<>(Files.readAttributes(disk.label(), "unix:dev,ino,ctime")).toString();
    }

    private static long ticks(byte[] file) {
        return ByteBuffer.wrap(file).getLong();
    }

    private static String run(byte[] file) {
        return new String(Arrays.copyOfRange(file, Long.BYTES, file.length), UTF_8);
    }

    static final class Ticker implements AutoCloseable {
        private final FileChannel disk;
        private final FileChannel memory;
        private long ticks;

        private Ticker(FileChannel disk, FileChannel memory) {
            this.disk = disk;
            this.memory = memory;
        }

        /** The disk comes first, so that a kill between the two writes does not spoil the proof. */
        void tick() throws IOException {
            ByteBuffer count = ByteBuffer.allocate(Long.BYTES).putLong(0, ++ticks);
            try {
                disk.write(count.duplicate(), 0);
            } finally {
                memory.write(count, 0);
            }
        }

        @Override
        public void close() throws IOException {
            disk.close();
            memory.close();
        }

        private void run() {
            try (Ticker _ = this) {
                while (true) {
                    tick();
                    Thread.sleep(TICK);
                }
            } catch (IOException | InterruptedException e) {
                System.out.println("The next start will have to check this disk with the other brokers: " + e);
            }
        }
    }
}
