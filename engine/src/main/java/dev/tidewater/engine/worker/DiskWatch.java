package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Settings;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A worker's disk, which notices when a write fails. It then tries to write a file as large as that one, again and again until it
 * can. It outlasts a term, so that a worker which has lost its ranges to a full disk is not given others. It also times the disk.
 */
final class DiskWatch implements Disk {
    private static final String PROBE = "probe";
    private static final String TIMED = "timed";
    private static final int PIECE_BYTES = 64 << 10;
    private static final long MAX_PROBE_BYTES = 64 << 20;

    private record Place(String name, long position) {}

    private final Ports ports;
    private final Settings settings;
    private final Disk disk;

    /** The size of the largest file that could not be written since the last good probe. */
    private final AtomicLong refusedBytes = new AtomicLong();

    private Optional<String> fault = Optional.empty();

    /** Where something has been read since the disk was last timed. */
    private volatile @Nullable Place lastRead;

    private volatile boolean timing;
    private volatile long timedNanos;
    private long timingSinceNanos;

    DiskWatch(Ports ports, Settings settings) {
        this.ports = ports;
        this.settings = settings;
        this.disk = ports.disk();
    }

    void start() {
        ports.loop().schedule(settings.failureTimeout().multipliedBy(2), this::probeIfInDoubt);
    }

    Optional<String> fault() {
        return fault;
    }

    /** Returns how long the disk took when it was last timed, or has taken so far, and times it again. */
    long time() {
        long now = ports.loop().nanos();
        if (timing) {
            return now - timingSinceNanos;
        }
        long last = timedNanos;
        timing = true;
        timingSinceNanos = now;
        ports.tasks().submit(Tasks.Kind.CHECKUP, () -> touch(now), _ -> {});
        return last;
    }

    /** The write may get no further than memory. So it also reads a file in use at some other place, as a miss would. */
    private Result.Done touch(long startNanos) throws IOException {
        Place read = lastRead;
        lastRead = null;
        try {
            if (read != null) {
                disk.read(read.name(), Math.floorMod(startNanos, read.position() + 1), 1);
            }
            try {
                disk.write(TIMED, 0, new byte[1], 1);
            } finally {
                disk.delete(TIMED);
            }
            return Result.Done.DONE;
        } finally {
            timedNanos = ports.loop().nanos() - startNanos;
            timing = false;
        }
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        if (lastRead == null) {
            lastRead = new Place(name, position);
        }
        return disk.read(name, position, length);
    }

    @Override
    public void willRead(String name, long position, int length) {
        disk.willRead(name, position, length);
    }

    @Override
    public byte @Nullable [] readIfCached(String name, long position, int length) {
        return disk.readIfCached(name, position, length);
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) throws IOException {
        try {
            disk.write(name, position, bytes, length);
        } catch (IOException e) {
            refusedBytes.accumulateAndGet(Math.clamp(position + length, 1, MAX_PROBE_BYTES), Math::max);
            throw e;
        }
    }

    @Override
    public void onCopied(String name, long end) throws IOException {
        disk.onCopied(name, end);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public List<String> list() throws IOException {
        List<String> names = disk.list();
        if (names.contains(PROBE)) {
            // A process has ended in the middle of a probe, and the next one deletes the file.
            refusedBytes.accumulateAndGet(1, Math::max);
        }
        return names;
    }

    @Override
    public Optional<Usage> usage() throws IOException {
        return disk.usage();
    }

    private void probeIfInDoubt() {
        long bytes = refusedBytes.get();
        if (bytes == 0) {
            start();
            return;
        }
        ports.tasks().submit(Tasks.Kind.LOCAL_WORK, () -> probe(bytes), result -> {
            if (result instanceof Result.Failed<Long> failed) {
                fault = Optional.of("its disk takes no writes (" + failed.detail() + ")");
            } else {
                fault = Optional.empty();
                refusedBytes.compareAndSet(bytes, 0);
            }
            start();
        });
    }

    private long probe(long bytes) throws IOException {
        byte[] piece = new byte[(int) Math.min(bytes, PIECE_BYTES)];
        try {
            for (long position = 0; position < bytes; position += piece.length) {
                disk.write(PROBE, position, piece, piece.length);
            }
        } catch (IOException e) {
            disk.delete(PROBE);
            throw e;
        }
        disk.delete(PROBE);
        return bytes;
    }
}
