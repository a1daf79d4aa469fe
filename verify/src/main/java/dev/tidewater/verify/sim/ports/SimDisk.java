package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine's disk. It outlives the processes that use it. */
public final class SimDisk implements Disk {
    private final World world;

    /** A write replaces a file's array, so that an image of the disk is only a copy of the map. */
    private NavigableMap<String, byte[]> files = new TreeMap<>();

    private NavigableMap<String, byte[]> image = new TreeMap<>();
    private int fillers;
    private long budgetBytes = Integer.MAX_VALUE;
    private long delayNanos;

    public SimDisk(World world) {
        this.world = world;
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        failNowAndThen(name);
        byte[] file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        if (position + length > file.length) {
            throw new IOException(name + " ends at " + file.length + ", before " + (position + length));
        }
        return Arrays.copyOfRange(file, (int) position, (int) position + length);
    }

    @Override
    public byte @Nullable [] readIfCached(String name, long position, int length) {
        byte[] file = files.get(name);
        boolean isCached = file != null
                && position + length <= file.length
                && delayNanos == 0
                && world.weather().isPageCached();
        return isCached ? Arrays.copyOfRange(file, (int) position, (int) position + length) : null;
    }

    @Override
    public void write(String name, long position, byte[] bytes, int length) throws IOException {
        failNowAndThen(name);
        boolean full = fillers > 0;
        byte[] written = Arrays.copyOf(bytes, full ? world.dice().between(0, length) / 2 : length);
        if (written.length > 0 && world.weather().strikes(Mishap.DISK_MISWRITE)) {
            world.dice().flipBit(written, written.length);
        }
        byte[] before = files.getOrDefault(name, new byte[0]);
        byte[] after = Arrays.copyOf(before, Math.max(before.length, (int) position + written.length));
        System.arraycopy(written, 0, after, (int) position, written.length);
        files.put(name, after);
        if (full) {
            world.coverage().reached(Situation.WRITE_TO_FULL_DISK);
            throw new IOException(name + ": no space left on device");
        }
    }

    @Override
    public void delete(String name) throws IOException {
        failNowAndThen(name);
        files.remove(name);
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public Optional<Usage> usage() {
        Map<String, Long> sizes = new TreeMap<>();
        files.forEach((name, file) -> sizes.put(name, (long) file.length));
        return Optional.of(new Usage(budgetBytes - usedBytes(), sizes));
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }

    /** Gives it a budget, and returns what lifts that. */
    public Runnable limitTo(long bytes) {
        budgetBytes = bytes;
        return () -> budgetBytes = Integer.MAX_VALUE;
    }

    private void failNowAndThen(String name) throws IOException {
        if (world.weather().strikes(Mishap.DISK_ERROR)) {
            throw new IOException(name + ": input/output error");
        }
    }

    /** Every task that may use it waits this long first. Returns what ends that, for those that wait too. */
    public Runnable slowDown(long nanos) {
        delayNanos += nanos;
        return () -> delayNanos -= nanos;
    }

    void whenReady(Runnable task) {
        awaitFrom(world.timeline().now(), task);
    }

    private void awaitFrom(long startNanos, Runnable task) {
        if (world.timeline().now() - startNanos >= delayNanos) {
            task.run();
        } else {
            world.timeline().after(20 * Timeline.MILLIS, () -> awaitFrom(startNanos, task));
        }
    }

    /** Returns what makes room again. */
    public Runnable fill() {
        fillers++;
        return () -> fillers--;
    }

    /** Damages about half of the files, for good. */
    public void flipBits() {
        files.replaceAll((_, file) -> {
            byte[] damaged = file.clone();
            if (file.length > 0 && world.dice().chance(0.5)) {
                world.dice().flipBit(damaged, damaged.length);
            }
            return damaged;
        });
    }

    public void takeImage() {
        image = new TreeMap<>(files);
    }

    public void restoreImage() {
        files = new TreeMap<>(image);
    }

    public void wipe() {
        files.clear();
    }
}
