package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.Network.Lane;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Counters;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.wire.ShuffleCompressor;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A job, usually with one partition, whose keys each have a map, on workers that are a long round trip apart. At a low fixed transfer rate, a range that
 * has moved stays unlanded for as long as a test likes. Every result is checked.
 */
abstract class StagedMaps {
    static final long ROUND_TRIP_MILLIS = 20;

    private static final ValueSpec<Long> DIGEST = new ValueSpec<>("digest", Codecs.LONG);
    private static final MapSpec<Long, Long> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.LONG);
    private static final Output<String, Long> DIGESTS = Output.appends("digests", Codecs.STRING, Codecs.LONG);

    final World world = World.create(new Dice(1).fork());
    final Cluster cluster;

    /** The hosts that have answered with pages, once for each answer. */
    final List<String> pageSenders = new ArrayList<>();

    /** The requests for briefs that had the keys of several ranges. */
    int sharedRequests;

    long pageBytes;
    boolean readsTheMapFirst;
    boolean losesWorkingSets;
    int workingSetPieces;
    String lateWithWorkingSets = "";

    /** How long an answer is on its way, where that is not as usual. */
    ToLongFunction<Response> delayMillis = _ -> 0;

    private final Operator operator;
    private final long failoverMillis;
    private final Map<String, Map<Long, Long>> maps = new HashMap<>();
    private final Map<String, Long> digests = new HashMap<>();
    private final Map<String, Long> digestsAtAlarm = new HashMap<>();
    private final long alarmMillis;
    private final int partitions;

    /** For each partition, in order. */
    private final List<Deque<Long>> expected;

    StagedMaps(Settings settings) {
        this(settings, 1);
    }

    /** @param peak see {@link Scenario#ofFleet} */
    StagedMaps(Settings settings, int peak) {
        this(settings, peak, Optional.empty());
    }

    /** @param untilAlarms every key then has a timer, which is due this long after the start and notes the key's digest */
    StagedMaps(Settings settings, int peak, Optional<Duration> untilAlarms) {
        failoverMillis = settings.transferBytesPerSecond() > 0 ? 600_000 : 20_000;
        Scenario scenario = Scenario.ofFleet(peak, settings);
        partitions = scenario.partitions();
        expected =
                Stream.<Deque<Long>>generate(ArrayDeque::new).limit(partitions).toList();
        alarmMillis = world.timeline().wallMillis()
                + untilAlarms.orElse(Duration.ZERO).toMillis();
        var stage = Job.reading("in", Codecs.STRING, Codecs.STRING)
                .keeping(DIGEST, MAP)
                .writing(DIGESTS);
        Job job = untilAlarms.isEmpty()
                ? stage.process(this::process)
                : stage.onTimer((key, _, context) ->
                                digestsAtAlarm.put(key, context.state(DIGEST).orElse(0L)))
                        .process((key, event, context) -> {
                            process(key, event, context);
                            context.timers().set(Timer.inProcessingTime(alarmMillis));
                        });
        cluster = new Cluster(world, scenario, _ -> job);
        operator = new Operator(world, scenario, cluster, Optional::empty);
    }

    /** Leaves the maps of {@code k0}, {@code k1} and so on in files, and in nobody's memory. */
    void startWithColdMaps(int keys, int entries) {
        Trace.silence();
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(DIGESTS.topic())) {
                assertThat(Codecs.LONG.decode(entry.value(), 0, Long.BYTES))
                        .isEqualTo(expected.get(partitionOf(entry.key())).poll());
            }
        });
        cluster.tap((machine, ports) -> new Ports(
                ports.loop(),
                ports.log(),
                new FarNetwork(machine, ports),
                ports.tasks(),
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness()));
        cluster.start();
        cluster.ensureWorkers(5);
        operator.watch();
        runMillis(5_000);
        operator.client().command(new Command.Rescale(1), _ -> {});
        for (int key = 0; key < keys; key++) {
            send(key, 0, entries);
        }
        millisUntilAnswered();
        runMillis(45_000);
        Machine first = owner();
        first.kill();
        runMillis(failoverMillis);
        pageSenders.clear();
        pageBytes = 0;
    }

    Machine owner() {
        String id = operator.status().orElseThrow().workers().stream()
                .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                .findFirst()
                .orElseThrow()
                .info()
                .id();
        return cluster.workers().stream()
                .filter(machine -> machine.workerId().equals(id))
                .findFirst()
                .orElseThrow();
    }

    Counters countersOfOwner() {
        return operator.status().orElseThrow().workers().stream()
                .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                .findFirst()
                .orElseThrow()
                .counters();
    }

    boolean hasLanded() {
        return operator.status().orElseThrow().plan().finished();
    }

    /** Returns the old owner, once the new one is at work. */
    Machine moveToAnotherWorker() {
        Machine old = owner();
        operator.client().command(new Command.Drain(old.workerId()), _ -> {});
        runMillis(3_000);
        assertThat(owner()).isNotSameAs(old);
        return old;
    }

    /** Sends an event that reads and rewrites some entries. */
    void send(int key, long first, int count) {
        String name = "k" + key;
        Map<Long, Long> map = maps.computeIfAbsent(name, _ -> new HashMap<>());
        digests.put(
                name, rewrite(digests.getOrDefault(name, 0L), first, count, at -> map.getOrDefault(at, 0L), map::put));
        int partition = partitionOf(Codecs.STRING.encode(name));
        expected.get(partition).add(digests.get(name));
        Entry entry = new Entry(Codecs.STRING.encode(name), Codecs.STRING.encode(first + " " + count), List.of());
        cluster.kafka()
                .partitions("in")
                .get(partition)
                .produce(List.of(entry), world.timeline().wallMillis(), 0);
    }

    long millisUntilAnswered() {
        long millis = 0;
        for (; !expected.stream().allMatch(Deque::isEmpty); millis++) {
            assertThat(millis).as("milliseconds without all results").isLessThan(300_000);
            runMillis(1);
        }
        return millis;
    }

    void runUntilAlarmsAreDueIn(long millis) {
        runMillis(alarmMillis - millis - world.timeline().wallMillis());
    }

    /** Counted from when they are due. */
    long millisUntilAllAlarms() {
        runUntilAlarmsAreDueIn(0);
        long millis = 0;
        for (; digestsAtAlarm.size() < digests.size(); millis++) {
            assertThat(millis).as("milliseconds without all alarms").isLessThan(300_000);
            runMillis(1);
        }
        assertThat(digestsAtAlarm).isEqualTo(digests);
        return millis;
    }

    void runMillis(long millis) {
        world.timeline().runFor(millis * Timeline.MILLIS);
    }

    private int partitionOf(byte[] key) {
        return Keys.partition(Partitioner.MURMUR2, key, 0, key.length, partitions);
    }

    private void process(String key, String event, Context context) {
        long first = Long.parseLong(event.substring(0, event.indexOf(' ')));
        int count = Integer.parseInt(event.substring(event.indexOf(' ') + 1));
        MapState<Long, Long> map = context.state(MAP);
        if (readsTheMapFirst) {
            var _ = map.get(first);
        }
        LongUnaryOperator read = at -> at % 2 == 0 ? map.getOrDefault(at, 0L) : readByScan(map, at);
        long digest = rewrite(context.state(DIGEST).orElse(0L), first, count, read, map::put);
        context.state(DIGEST).set(digest);
        context.emit(DIGESTS, key, digest);
    }

    private static long readByScan(MapState<Long, Long> map, long at) {
        return map.entries(at - 3, at + 1).stream()
                .filter(entry -> entry.getKey() == at)
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private static long rewrite(
            long before, long first, int count, LongUnaryOperator read, BiConsumer<Long, Long> write) {
        long digest = before;
        for (long at = first; at < first + count; at++) {
            digest = Long.rotateLeft((digest + read.applyAsLong(at) + 1) * 0x9E3779B97F4A7C15L, 23);
            write.accept(at, digest);
        }
        return digest;
    }

    /** Holds back each answer to a miss for a whole round trip. */
    private final class FarNetwork implements Network {
        private final Machine machine;
        private final Ports ports;
        private final ShuffleCompressor compressor = new ShuffleCompressor();

        FarNetwork(Machine machine, Ports ports) {
            this.machine = machine;
            this.ports = ports;
        }

        @Override
        public void send(Address peer, Lane lane, byte[] message) {
            byte[] plain = Message.FORMAT.decode(message) instanceof Message.Reply(long _, Response.Compressed it)
                    ? compressor.decompress(it.reply())
                    : message;
            Response response = Message.FORMAT.decode(plain) instanceof Message.Reply reply ? reply.response() : null;
            if (Message.FORMAT.decode(plain) instanceof Message.Call call
                    && call.request() instanceof Request.FetchBriefs fetch
                    && fetch.lists().size() > 1) {
                sharedRequests++;
            }
            long lateNanos = response == null ? 0 : delayMillis.applyAsLong(response) * Timeline.MILLIS;
            if (lateNanos > 0) {
                ports.loop().schedule(lateNanos, () -> ports.network().send(peer, lane, message));
            } else if (response instanceof Response.Pages) {
                pageSenders.add(machine.host());
                pageBytes += plain.length;
                ports.loop()
                        .schedule(
                                ROUND_TRIP_MILLIS * Timeline.MILLIS,
                                () -> ports.network().send(peer, lane, message));
            } else if (!(response instanceof Response.WorkingSet)) {
                ports.network().send(peer, lane, message);
            } else if (!losesWorkingSets) {
                workingSetPieces++;
                long delayNanos = machine.host().equals(lateWithWorkingSets) ? Timeline.SECONDS : 0;
                ports.loop().schedule(delayNanos, () -> ports.network().send(peer, lane, message));
            }
        }

        @Override
        public void listen(Listener listener) {
            ports.network().listen(listener);
        }

        @Override
        public Address address() {
            return ports.network().address();
        }

        @Override
        public void connect(Address peer) {
            ports.network().connect(peer);
        }
    }
}
