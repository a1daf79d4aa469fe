package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The values that unfinished calls have decoded stand for the worker's heap. */
class WholeMapsTest {
    private static final int VALUE_BYTES = 20_000;
    private static final int ENTRIES = 500;

    private final World world = World.create(new Dice(1).fork());
    private final Scenario scenario = Scenario.ofFleet(6, Sizes.settings(500_000, 2_000_000, 2_000_000));
    private final List<Integer> sizes = new ArrayList<>();
    private int heldValues;
    private int mostHeldValues;

    private final MapSpec<Long, byte[]> map = new MapSpec<>("map", Codecs.LONG, new Codec<>() {
        @Override
        public byte[] encode(byte[] value) {
            return value;
        }

        @Override
        public byte[] decode(byte[] bytes, int offset, int length) {
            mostHeldValues = Math.max(mostHeldValues, ++heldValues);
            return new byte[0];
        }
    });

    @Test
    void rangesOfOneWorkerThatAskForLargeMapsAtOnceCopyThemOneAfterAnother() {
        Trace.silence();
        Job job = Job.reading("in", Codecs.STRING, Codecs.STRING).keeping(map).process(this::process);
        Cluster cluster = new Cluster(world, scenario, _ -> job);
        Operator operator = new Operator(world, scenario, cluster, Optional::empty);
        cluster.start();
        operator.watch();
        runSeconds(5);
        operator.client().command(new Command.Rescale(1), _ -> {});
        runSeconds(10);
        Collection<String> keys = oneKeyForEachPartition();
        for (int entry = 0; entry < ENTRIES; entry++) {
            send(cluster, keys, Integer.toString(entry));
        }
        runSeconds(60);

        send(cluster, keys, "entries");
        runSeconds(30);

        assertThat(sizes).hasSameSizeAs(keys).hasSizeGreaterThan(3).containsOnly(ENTRIES);
        assertThat(mostHeldValues).isLessThan(2 * ENTRIES);
    }

    private void process(String key, String order, Context context) {
        if (order.equals("entries")) {
            sizes.add(context.state(map).entries().size());
            heldValues -= sizes.getLast();
        } else {
            context.state(map).put(Long.valueOf(order), new byte[VALUE_BYTES]);
        }
    }

    private Collection<String> oneKeyForEachPartition() {
        Map<Integer, String> keys = new TreeMap<>();
        for (int i = 0; i < 1000 && keys.size() < 6; i++) {
            keys.putIfAbsent(scenario.partitionOf("k" + i), "k" + i);
        }
        return keys.values();
    }

    private void send(Cluster cluster, Collection<String> keys, String order) {
        for (String key : keys) {
            Entry entry = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(order), List.of());
            cluster.kafka()
                    .partitions("in")
                    .get(scenario.partitionOf(key))
                    .produce(List.of(entry), world.timeline().wallMillis(), 0);
        }
    }

    private void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
