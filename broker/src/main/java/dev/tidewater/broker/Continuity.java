package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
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
 * Nor is there once a log has been deleted, or a file has been changed after the last tick.
 */
final class Continuity {
    static final Path SHARED_MEMORY = Path.of("/dev/shm");

    private static final String PREFIX = "tidewater-broker-";
    private static final Duration TICK = Duration.ofMillis(20);

    /** Kafka may still write for this long after the last tick, on a busy machine. */
    private static final Duration LAST_WRITES = Duration.ofSeconds(2);

    private final Disk disk;
    private final Path memory;
    private final Path onDisk;
    private final Path inMemory;

    /** A node has one proof, whatever its directory, so a run on another disk ends the proof of the first. */
    Continuity(Voter node, Disk disk, Path memory) {
        this.disk = disk;
        this.memory = memory;
        onDisk = disk.logs().resolve("tidewater.ticks");
        inMemory = memory.resolve(PREFIX + UUID.nameUUIDFromBytes((network() + node).getBytes(UTF_8)));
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
                    && run(stored).startsWith(identity())
                    && disk.hasAllItsLogs()
                    && !disk.hasChangedSince(
                            Files.getLastModifiedTime(onDisk).toInstant().plus(LAST_WRITES));
        } catch (IOException | UncheckedIOException | UnsupportedOperationException e) {
            return false;
        }
    }

    /** Before an unproven disk is used, since the proven one may come back afterwards. */
    void forget() {
        try {
            Files.deleteIfExists(inMemory);
        } catch (IOException e) {
            // Then it is another user's, and proves nothing to this one.
        }
    }

    /** Ticks until the process ends. Where that cannot be done, the next start has no proof. */
    void keepProving() {
        try {
            Ticker ticker = begin();
            Thread.ofPlatform().name("continuity").daemon().start(ticker::run);
        } catch (IOException | UnsupportedOperationException e) {
            forget();
            System.out.println("The next start will have to check this disk with the other brokers: " + e);
        }
    }

    Ticker begin() throws IOException {
        byte[] run = (identity() + UUID.randomUUID() + "\n" + onDisk).getBytes(UTF_8);
        byte[] first =
                ByteBuffer.allocate(Long.BYTES + run.length).putLong(0).put(run).array();
        forget();
        sweep();
        Files.write(onDisk, first);
        Files.write(inMemory, first, CREATE_NEW, WRITE);
        return new Ticker(FileChannel.open(onDisk, CREATE, WRITE), FileChannel.open(inMemory, WRITE, NOFOLLOW_LINKS));
    }

    /** Frees the memory of clusters that have been deleted. A mistake costs another node no more than a check. */
    private void sweep() throws IOException {
        try (DirectoryStream<Path> proofs = Files.newDirectoryStream(memory, PREFIX + "*")) {
            for (Path proof : proofs) {
                try {
                    String run = Files.isRegularFile(proof, NOFOLLOW_LINKS) ? run(Files.readAllBytes(proof)) : "";
                    if (run.contains("\n") && Files.notExists(Path.of(run.substring(run.indexOf('\n') + 1)))) {
                        Files.delete(proof);
                    }
                } catch (IOException | IllegalArgumentException e) {
                    // It is another user's, or is just being written.
                }
            }
        }
    }

    /** Nodes in different network namespaces can have the same address and the same shared memory. */
    private static String network() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
        } catch (IOException e) {
            return "";
        }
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
