package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Keys send bursts of random reads and writes over large maps, while orders overtake each other and workers die. Every result must be
 * that of plain collections. {@code -Dfrom=S -Dto=S} runs other seeds.
 */
class RandomStateTest {
    private static final int KEYS = 24;
    private static final int PARTITIONS = 3;
    private static final ValueSpec<byte[]> VALUE = new ValueSpec<>("value", Codecs.BYTES);
    private static final MapSpec<Long, byte[]> MAP = new MapSpec<>("map", Codecs.LONG, Codecs.BYTES);
    private static final Output<Integer, Long> DIGESTS = Output.appends("digests", Codecs.INT, Codecs.LONG);

    private final Set<CoverageMark> seen = EnumSet.noneOf(CoverageMark.class);

    @Test
    void everyEventReadsWhatPlainCollectionsWouldGiveIt() {
        Trace.silence();
        LongStream.rangeClosed(Long.getLong("from", 1), Long.getLong("to", 5)).forEach(seed -> new Run(seed).run());

        assertThat(seen)
                .contains(CoverageMark.CALL_REHEARSED, CoverageMark.MAP_LOADED_IN_BULK, CoverageMark.RANGE_CAME_HOME);
    }

    private static void process(Integer key, Long seed, Context context) {
        context.emit(DIGESTS, key, new RandomSteps(context.state(VALUE), context.state(MAP)).take(seed));
        if (isRejected(seed)) {
            throw new BadRecordException("its writes must not count");
        }
    }

    private static boolean isRejected(long seed) {
        return seed % 29 == 1;
    }

    private record Key(RandomSteps model, Deque<Long> expected) {}

    private final class Run {
        private final long seed;
        private final Dice dice;
        private final World world;
        private final Cluster cluster;
        private final Operator operator;
        private final List<Key> keys = Stream.generate(() -> new Key(RandomSteps.inMemory(), new ArrayDeque<>()))
                .limit(KEYS)
                .toList();

        Run(long seed) {
            this.seed = seed;
            dice = new Dice(seed);
            world = World.create(dice.fork());
            Settings sizes = Sizes.settings(
                    Settings.DEFAULTS.commitBytes(), dice.spread(64 << 10, 16 << 20), dice.spread(128 << 10, 16 << 20));
            Scenario scenario = Scenario.ofFleet(PARTITIONS, Sizes.transferring(dice.spread(20_000, 5_000_000), sizes));
            Job job = Job.reading("in", Codecs.INT, Codecs.LONG)
                    .deadLetters("bad")
                    .keeping(VALUE, MAP)
                    .writing(DIGESTS)
                    .process(RandomStateTest::process);
            cluster = new Cluster(world, scenario, _ -> job);
            operator = new Operator(world, scenario, cluster, Optional::empty);
        }

        void run() {
            start();
            for (int key = 0; key < KEYS; key++) {
                send(key, RandomSteps.FILL);
            }
            awaitResults();
            for (int round = 0; round < 60; round++) {
                disturb();
                sendBursts();
                runMillis(dice.spread(5, 2_000));
            }
            awaitResults();
        }

        private void start() {
            cluster.witness((_, mark) -> seen.add(mark));
            cluster.kafka().observe((partition, _, entry) -> {
                if (partition.topic().equals(DIGESTS.topic())) {
                    int key = Codecs.INT.decode(entry.key(), 0, Integer.BYTES);
                    assertThat(Codecs.LONG.decode(entry.value(), 0, Long.BYTES))
                            .as("key %d in seed %d", key, seed)
                            .isEqualTo(keys.get(key).expected().poll());
                }
            });
            cluster.start();
            operator.watch();
            runMillis(5_000);
            order(new Command.Rescale(2));
        }

        private void disturb() {
            cluster.ensureWorkers(5);
            switch (dice.below(16)) {
                case 0, 1, 2, 3, 4 -> order(new Command.Rescale(dice.between(1, 4)));
                case 5 -> order(new Command.Split(Optional.empty()));
                case 6 -> order(new Command.Merge(Optional.empty()));
                case 7 -> restart(dice.pick(cluster.workers()));
                default -> {}
            }
        }

        private void restart(Machine machine) {
            machine.kill();
            runMillis(dice.spread(1, 1_000));
            cluster.boot(machine);
        }

        private void order(Command command) {
            operator.client().command(command, _ -> {});
        }

        private void sendBursts() {
            List<Integer> senders = Stream.generate(() -> dice.below(KEYS))
                    .limit(dice.between(1, 6))
                    .toList();
            for (long events = dice.spread(1, 400); events > 0; events--) {
                send(dice.pick(senders), dice.uniform(1, Integer.MAX_VALUE));
            }
        }

        private void send(int key, long steps) {
            if (!isRejected(steps)) {
                keys.get(key).expected().add(keys.get(key).model().take(steps));
            }
            byte[] bytes = Codecs.INT.encode(key);
            cluster.kafka()
                    .partitions("in")
                    .get(Keys.partition(Partitioner.MURMUR2, bytes, 0, bytes.length, PARTITIONS))
                    .produce(
                            List.of(new Entry(bytes, Codecs.LONG.encode(steps), List.of())),
                            world.timeline().wallMillis(),
                            0);
        }

        private void awaitResults() {
            for (int seconds = 0; keys.stream().anyMatch(key -> !key.expected().isEmpty()); seconds++) {
                assertThat(seconds)
                        .as(
                                "seconds without all results in seed %d, with %s",
                                seed, operator.status().map(JobStatus::problems))
                        .isLessThan(600);
                runMillis(1_000);
            }
        }

        private void runMillis(long millis) {
            world.timeline().runFor(millis * Timeline.MILLIS);
        }
    }
}
