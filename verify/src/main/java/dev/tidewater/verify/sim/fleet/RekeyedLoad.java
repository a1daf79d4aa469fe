package dev.tidewater.verify.sim.fleet;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Even traffic for a {@link Rekeyed} job. Each event must be answered once and in its meter's order, and each window once with its count. */
final class RekeyedLoad implements FleetLoad {
    private static final int KEYS_PER_PARTITION = 4;
    private static final int TURNS_PER_SECOND = 200;

    private record Window(long start, long account) {}

    /** Waits in milliseconds, with how often each came. */
    private static final class Histogram {
        final NavigableMap<Long, Long> counts = new TreeMap<>();

        void add(long millis) {
            counts.merge(millis, 1L, Long::sum);
        }

        long at(double share) {
            long left = (long) Math.ceil(
                    share * counts.values().stream().mapToLong(Long::longValue).sum());
            for (Map.Entry<Long, Long> wait : counts.entrySet()) {
                left -= wait.getValue();
                if (left <= 0) {
                    return wait.getKey();
                }
            }
            return 0;
        }

        String take(String what) {
            String text = counts.isEmpty() ? "" : "  %s: p50 %d, p99 %d ms".formatted(what, at(0.5), at(0.99));
            counts.clear();
            return text;
        }
    }

    private final Rekeyed job;
    private final World world;
    private final Timeline timeline;
    private final List<SimPartition> inputs;
    private final int keys;
    private final long[] meterKeys;

    /** By meter and account. */
    private final int[][] sent;

    private final int[][] answered;

    /** How many of the events that were sent in each millisecond have no result yet. */
    private final NavigableMap<Long, Integer> unanswered = new TreeMap<>();

    private final Map<Window, Integer> openWindows = new HashMap<>();

    /** By the start of a window: the partitions that have had no later event, and when the last of them had one. */
    private final NavigableMap<Long, BitSet> holdingBack = new TreeMap<>();

    private final Map<Long, Long> passedMillis = new HashMap<>();
    private final Histogram events = new Histogram();
    private final Histogram afterTheirEnd = new Histogram();
    private final Histogram afterTheInput = new Histogram();
    private long turns;
    private boolean sending;

    RekeyedLoad(Rekeyed job, World world, Cluster cluster) {
        this.job = job;
        this.world = world;
        this.timeline = world.timeline();
        this.inputs = cluster.kafka().partitions(Rekeyed.INPUT);
        this.keys = KEYS_PER_PARTITION * inputs.size();
        this.sent = new int[keys][keys];
        this.answered = new int[keys][keys];
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(Rekeyed.ANSWERS.topic())) {
                onAnswer(decode(Rekeyed.Reading.CODEC, entry.value()));
            } else if (partition.topic().equals(Rekeyed.WINDOWS.topic())) {
                onWindow(decode(Codecs.LONG, entry.key()), decode(Codecs.STRING, entry.value()));
            }
        });
        this.meterKeys = spreadEvenly(keys, inputs.size());
    }

    /** Keys for meters, such that meter n is in partition n modulo their number. A partition with none would never give a watermark. */
    private static long[] spreadEvenly(int meters, int partitions) {
        long[] found = new long[meters];
        int[] next = IntStream.range(0, partitions).toArray();
        for (long key = 0, left = meters; left > 0; key++) {
            byte[] bytes = Codecs.LONG.encode(key);
            int partition = Keys.partition(Partitioner.MURMUR2, bytes, 0, bytes.length, partitions);
            if (next[partition] < meters) {
                found[next[partition]] = key;
                next[partition] += partitions;
                left--;
            }
        }
        return found;
    }

    @Override
    public void start() {
        sending = true;
        takeTurn();
    }

    private void takeTurn() {
        if (sending) {
            long before = turns * job.eventsPerSecond() / TURNS_PER_SECOND;
            turns++;
            long count = turns * job.eventsPerSecond() / TURNS_PER_SECOND - before;
            send(IntStream.generate(() -> world.dice().below(keys)).limit(count));
            timeline.after(SECONDS / TURNS_PER_SECOND, this::takeTurn);
        }
    }

    @Override
    public void sendRound() {
        send(IntStream.range(0, keys));
    }

    private void send(IntStream meters) {
        long millis = timeline.wallMillis();
        Map<Integer, List<OutputRecords.Entry>> batches = new TreeMap<>();
        meters.forEach(meter -> {
            int account = world.dice().below(keys);
            Rekeyed.Reading reading = new Rekeyed.Reading(meter, account, sent[meter][account]++, millis);
            batches.computeIfAbsent(meter % inputs.size(), _ -> new ArrayList<>())
                    .add(new OutputRecords.Entry(
                            Codecs.LONG.encode(meterKeys[meter]), Rekeyed.Reading.CODEC.encode(reading), List.of()));
            unanswered.merge(millis, 1, Integer::sum);
            if (job.shape() == Rekeyed.Shape.WINDOWS) {
                openWindows.merge(new Window(startOf(millis), account), 1, Integer::sum);
            }
        });
        batches.forEach((index, batch) -> inputs.get(index).produce(batch, millis, 0));
        notePassed(batches.keySet(), millis);
    }

    private void notePassed(Set<Integer> partitions, long millis) {
        holdingBack.computeIfAbsent(startOf(millis), _ -> {
            BitSet all = new BitSet();
            all.set(0, inputs.size());
            return all;
        });
        holdingBack.headMap(startOf(millis)).forEach((start, left) -> {
            partitions.forEach(left::clear);
            if (left.isEmpty()) {
                passedMillis.put(start, millis);
            }
        });
        holdingBack.values().removeIf(BitSet::isEmpty);
    }

    private void onAnswer(Rekeyed.Reading reading) {
        int expected = answered[reading.meter()][reading.account()]++;
        if (reading.number() != expected) {
            throw new Violation("P1", reading + " was answered where number " + expected + " was due");
        }
        unanswered.computeIfPresent(reading.sentMillis(), (_, left) -> left == 1 ? null : left - 1);
        events.add(timeline.wallMillis() - reading.sentMillis());
    }

    private void onWindow(long account, String result) {
        String[] words = result.split(" ", 2);
        Window window = new Window(Long.parseLong(words[0]), account);
        Integer expected = openWindows.remove(window);
        Long passed = passedMillis.get(window.start());
        if (expected == null || expected != Integer.parseInt(words[1]) || passed == null) {
            throw new Violation("P9", window + " has " + words[1] + " events of " + expected + ", or came too soon");
        }
        afterTheirEnd.add(timeline.wallMillis() - window.start() - Rekeyed.WINDOW_MILLIS);
        afterTheInput.add(timeline.wallMillis() - passed);
    }

    /** They have from the start. */
    @Override
    public void scatter() {}

    @Override
    public boolean areAnsweredUpTo(long nanos) {
        return unanswered.isEmpty()
                || unanswered.firstKey() > timeline.wallMillis() - (timeline.now() - nanos) / MILLIS;
    }

    @Override
    public Waits takeWaits() {
        return new Waits(
                events.at(1) * MILLIS,
                events.take("events")
                        + afterTheirEnd.take("windows after their end")
                        + afterTheInput.take("after every input partition has passed it"));
    }

    @Override
    public long steadyNanos() {
        return Math.min(10 * SECONDS, job.steadyEvents() * SECONDS / job.eventsPerSecond());
    }

    @Override
    public void audit(ProgressChecker progress) {
        sending = false;
        timeline.runFor(Rekeyed.WINDOW_MILLIS * MILLIS);
        sendRound();
        long last = startOf(timeline.wallMillis());
        progress.await(
                "the job to catch up",
                () -> Optional.of("results are missing")
                        .filter(_ -> !unanswered.isEmpty())
                        .or(() -> openWindows.keySet().stream()
                                .filter(window -> window.start() < last)
                                .findAny()
                                .map(window -> window + " is missing")));
    }

    private static long startOf(long millis) {
        return millis - millis % Rekeyed.WINDOW_MILLIS;
    }

    private static <T> T decode(Codec<T> codec, byte @Nullable [] bytes) {
        return codec.decode(Objects.requireNonNull(bytes), 0, bytes.length);
    }
}
