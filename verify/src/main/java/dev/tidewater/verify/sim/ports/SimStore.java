package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.Weather;
import dev.tidewater.verify.sim.world.Weather.Mishap;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The snapshot store. For a while it may serve an object with a flipped bit, lose objects or cut them short, or be another store
 * altogether for some hosts.
 */
public final class SimStore {
    private final World world;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Map<String, byte[]> damaged = new HashMap<>();
    private final Map<String, Integer> damagedReads = new HashMap<>();

    /** What an operator's backup has of the objects that were lost, and have not been put back. */
    private final Map<String, byte[]> backup = new TreeMap<>();

    private final Map<String, NavigableMap<String, byte[]>> wrongMounts = new HashMap<>();

    private final IdentityHashMap<NavigableMap<String, byte[]>, String> places = new IdentityHashMap<>();
    private final List<Runnable> hung = new ArrayList<>();
    private Predicate<String> refused = _ -> false;
    private boolean hangs;
    private long uploadNanosPerByte;
    private long requestNanos;

    public SimStore(World world) {
        this.world = world;
    }

    public Set<String> names() {
        return objects.keySet();
    }

    /** Damages some objects, and returns what an operator with a backup would do about it. */
    public Runnable flipBits() {
        List<String> victims = objects.entrySet().stream()
                .filter(object -> object.getValue().length > 0 && world.dice().chance(0.3))
                .map(Map.Entry::getKey)
                .toList();
        for (String name : victims) {
            byte[] copy = objects.getOrDefault(name, new byte[1]).clone();
            world.dice().flipBit(copy, copy.length);
            damaged.put(name, copy);
        }
        return () -> victims.forEach(damaged::remove);
    }

    /** Removes objects or cuts them short, and returns what an operator with a backup would do about it. */
    public Runnable lose(List<String> victims) {
        for (String name : victims) {
            byte[] object = objects.get(name);
            if (object == null || backup.putIfAbsent(name, object) != null) {
                continue;
            }
            if (world.dice().chance(0.3)) {
                world.coverage().reached(Situation.OBJECT_CUT_SHORT);
                objects.put(name, Arrays.copyOf(object, world.dice().below(object.length)));
            } else {
                objects.remove(name);
            }
        }
        return () ->
                victims.stream().filter(backup::containsKey).forEach(name -> objects.put(name, backup.remove(name)));
    }

    /** The objects that a fault took, and that nobody has put back. */
    public Set<String> lost() {
        return backup.keySet();
    }

    /** The names of the runs that are no savepoint's. */
    public List<String> runs() {
        return objects.keySet().stream()
                .filter(name -> SstName.parse(name).isPresent() && !name.startsWith("savepoint."))
                .toList();
    }

    /** Puts in an object from nowhere. */
    public void plant(String name) {
        objects.put(name, new byte[1]);
    }

    public Optional<byte[]> bytesOf(String name) {
        return Optional.ofNullable(objects.get(name));
    }

    public NavigableMap<String, byte[]> copy() {
        return new TreeMap<>(objects);
    }

    /** Gives a host another store, and returns what gives it the right one back. */
    public Runnable mount(String host, NavigableMap<String, byte[]> other) {
        wrongMounts.put(host, other);
        places.putIfAbsent(other, "copy " + places.size());
        return () -> wrongMounts.remove(host);
    }

    /** The same with a store that a node cannot tell from the right one by itself, as a bucket's replica may be. */
    public Runnable mountReplica(String host, NavigableMap<String, byte[]> other) {
        places.put(other, "");
        return mount(host, other);
    }

    /** The right store is found in a new place, with all that it had. */
    public void remount() {
        places.put(objects, "mount " + places.size());
    }

    /** How often it has served an object while that was damaged. */
    public int damagedReadsOf(String name) {
        return damagedReads.getOrDefault(name, 0);
    }

    /** Every request holds its thread, and fails once the result is run. */
    public Runnable hang() {
        hangs = true;
        return () -> {
            hangs = false;
            hung.forEach(Runnable::run);
            hung.clear();
        };
    }

    /** Requests about some names fail, until the result is run. */
    public Runnable refuse(Predicate<String> names) {
        refused = names;
        return () -> refused = _ -> false;
    }

    /** Each process's uploads then share a link of this speed. */
    public void limitUploads(long bytesPerSecond) {
        uploadNanosPerByte = Timeline.SECONDS / bytesPerSecond;
    }

    /** Every request takes so much longer from now on. */
    public void slowDown(long nanos) {
        requestNanos = nanos;
    }

    public Session connect(String host) {
        return new Session(host);
    }

    /** One process's view of the store. */
    public final class Session implements ObjectStore {
        private final String host;
        private long nanosSpent;
        private long linkFreeNanos;

        private Session(String host) {
            this.host = host;
        }

        @Override
        public void upload(String name, Disk disk, long size) throws IOException {
            byte[] bytes = disk.read(name, 0, (int) size);
            world.timeline().observe(bytes);
            long now = world.timeline().now();
            linkFreeNanos = Math.max(linkFreeNanos, now) + size * uploadNanosPerByte;
            nanosSpent = Math.max(nanosSpent, linkFreeNanos - now);
            NavigableMap<String, byte[]> target = mounted();
            boolean right = !wrongMounts.containsKey(host);
            if (!right) {
                world.coverage().reached(Situation.UPLOAD_TO_A_WRONG_STORE);
            }
            change(name, () -> {
                target.put(name, bytes);
                if (right) {
                    backup.remove(name);
                    damaged.remove(name);
                }
            });
        }

        @Override
        public byte[] read(String name, long position, int length) throws IOException {
            call(name);
            byte[] object = mounted().get(name);
            if (object == null) {
                throw new NoSuchFileException(name);
            }
            if (position + length > object.length) {
                throw new IOException(name + " ends at " + object.length + ", before " + (position + length));
            }
            byte[] served = object;
            if (damaged.containsKey(name) && damaged.get(name).length == object.length) {
                served = damaged.get(name);
                world.coverage().reached(Situation.DAMAGED_OBJECT_READ);
                damagedReads.merge(name, 1, Integer::sum);
            }
            return Arrays.copyOfRange(served, (int) position, (int) position + length);
        }

        @Override
        public void download(String name, long position, int length, Disk disk) throws IOException {
            disk.write(name, position, read(name, position, length), length);
        }

        @Override
        public void delete(String name) throws IOException {
            if (wrongMounts.containsKey(host)) {
                throw new Violation("P8", host + " deletes " + name + " from a store that is not the job's");
            }
            change(name, () -> objects.remove(name));
        }

        @Override
        public SortedMap<String, Long> sizes(String prefix) throws IOException {
            call(prefix);
            SortedMap<String, Long> sizes = new TreeMap<>();
            mounted().subMap(prefix, prefix + '~').forEach((name, object) -> sizes.put(name, (long) object.length));
            return sizes;
        }

        @Override
        public String place() {
            return places.getOrDefault(mounted(), "");
        }

        @Override
        public String location() {
            return "sim://store";
        }

        private NavigableMap<String, byte[]> mounted() {
            return wrongMounts.getOrDefault(host, objects);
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
            nanosSpent += requestNanos;
            nanosSpent += weather.strikes(Mishap.STORE_SLOW) ? world.longDelayNanos() / 4 : 3 * world.hopNanos();
            if (hangs
                    || refused.test(name)
                    || !weather.connects(host, Weather.STORE)
                    || weather.strikes(Mishap.STORE_ERROR)) {
                nanosSpent += world.dice().uniform(0, 200 * Timeline.MILLIS);
                throw new IOException("cannot reach the store for " + name);
            }
        }

        boolean hangs() {
            return hangs;
        }

        void afterTheHang(Runnable action) {
            hung.add(action);
        }

        /** How long the calls since the last time would have blocked. */
        long takeNanosSpent() {
            long spent = nanosSpent;
            nanosSpent = 0;
            return spent;
        }
    }
}
