package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.Store;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The snapshot store. It keeps what it acknowledged, though for a while it may serve an object with a flipped bit. */
public final class SimStore {
    private final World world;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Map<String, byte[]> damaged = new HashMap<>();
    private final Map<String, Integer> damagedReads = new HashMap<>();

    public SimStore(World world) {
        this.world = world;
    }

    public Set<String> names() {
        return objects.keySet();
    }

    /** Damages some objects, and returns what an operator with a backup would do about it. */
    public Runnable flipBits() {
        List<String> victims =
                objects.keySet().stream().filter(_ -> world.dice().chance(0.3)).toList();
        for (String name : victims) {
            byte[] copy = objects.getOrDefault(name, new byte[1]).clone();
            world.dice().flipBit(copy, copy.length);
            damaged.put(name, copy);
        }
        return () -> victims.forEach(damaged::remove);
    }

    /** How often it has served an object while that was damaged. */
    public int damagedReadsOf(String name) {
        return damagedReads.getOrDefault(name, 0);
    }

    public Session connect(String host) {
        return new Session(host);
    }

    /** One process's view of the store. */
    public final class Session implements Store {
        private final String host;
        private long nanosSpent;

        private Session(String host) {
            this.host = host;
        }

        @Override
        public void upload(String name, Disk disk, long size) throws IOException {
            byte[] bytes = disk.read(name, 0, (int) size);
            world.timeline().observe(bytes);
            change(name, () -> objects.put(name, bytes));
        }

        @Override
        public byte[] read(String name, long position, int length) throws IOException {
            call(name);
            byte[] object = objects.get(name);
            if (object == null) {
                throw new NoSuchFileException(name);
            }
            if (position + length > object.length) {
                throw new IOException(name + " ends at " + object.length + ", before " + (position + length));
            }
            if (damaged.containsKey(name)) {
                world.coverage().reached(Situation.DAMAGED_OBJECT_READ);
                damagedReads.merge(name, 1, Integer::sum);
            }
            return Arrays.copyOfRange(damaged.getOrDefault(name, object), (int) position, (int) position + length);
        }

        @Override
        public void delete(String name) throws IOException {
            change(name, () -> objects.remove(name));
        }

        @Override
        public List<String> list(String prefix) throws IOException {
            call(prefix);
            return objects.keySet().stream()
                    .filter(name -> name.startsWith(prefix))
                    .toList();
        }

        private void change(String name, Runnable effect) throws IOException {
            call(name);
            if (world.weather().strikes(Mishap.STORE_UNSURE)) {
                world.timeline().after(world.longDelayNanos(), effect);
                throw new IOException("the store did not answer about " + name);
            }
            effect.run();
        }

        private void call(String name) throws IOException {
            Weather weather = world.weather();
            nanosSpent += weather.strikes(Mishap.STORE_SLOW) ? world.longDelayNanos() / 4 : 3 * world.hopNanos();
            if (!weather.connects(host, Weather.STORE) || weather.strikes(Mishap.STORE_ERROR)) {
                nanosSpent += world.dice().uniform(0, 200 * Timeline.MILLIS);
                throw new IOException("cannot reach the store for " + name);
            }
        }

        /** How long the calls since the last time would have blocked. */
        long takeNanosSpent() {
            long spent = nanosSpent;
            nanosSpent = 0;
            return spent;
        }
    }
}
