package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.check.GrowthChecker;
import dev.tidewater.verify.sim.check.GrowthChecker.Sent;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.GrowthSituation;
import dev.tidewater.verify.sim.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Producers that share the keys of {@link Tallies}. Each waits for its acknowledgements, and learns the number of partitions in its own time.
 * They send in the order of the events' times, so none is ever late.
 */
public final class GrowthSenders {
    private static final int PRODUCERS = 12;
    private static final int MAX_KEYS = 40;

    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final SimKafka kafka;
    private final GrowthChecker checker;
    private final int keys;

    /** How many partitions each producer believes in. */
    private final int[] counts = new int[PRODUCERS];

    /** The highest by which each key has been sent. */
    private final Map<String, Integer> latestCounts = new HashMap<>();

    private boolean paused;

    public GrowthSenders(World world, Scenario scenario, SimKafka kafka, GrowthChecker checker) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.kafka = kafka;
        this.checker = checker;
        this.keys = Math.min(scenario.keys(), MAX_KEYS);
        Arrays.fill(counts, scenario.partitions());
    }

    public void start() {
        world.timeline().after(dice.uniform(0, 4 * scenario.stormNanos() / scenario.events()), () -> {
            if (!paused && dice.chance(0.05)) {
                sendStray();
            } else if (!paused) {
                send(dice.below(PRODUCERS), anyKey());
            }
            start();
        });
    }

    public void pause(boolean pause) {
        paused = pause;
    }

    public boolean haveAllLearnt() {
        return Arrays.stream(counts).allMatch(count -> count == partitions());
    }

    /** Each sends some keys just before and after it learns the number, since those are the events whose order is at stake. */
    public void learnWithin(long nanos) {
        for (int i = 0; i < PRODUCERS; i++) {
            int producer = i;
            world.timeline().after(dice.uniform(0, nanos), () -> {
                List<String> some = paused ? List.of() : List.of(anyKey(), anyKey(), anyKey());
                some.forEach(key -> send(producer, key));
                learn(producer);
                some.forEach(key -> send(producer, key));
            });
        }
    }

    public void learn(int producer) {
        counts[producer] = partitions();
    }

    public void learnNow() {
        Arrays.fill(counts, partitions());
    }

    /** Shows that every key's state is whole, and moves the watermark of every partition. */
    public void touchEverything() {
        learnNow();
        IntStream.range(0, keys).forEach(key -> send(0, "k" + key));
        for (int partition = 0; partition < partitions(); partition++) {
            send(0, keyIn(partition));
        }
    }

    /** One that the present number puts there. */
    public String keyIn(int partition) {
        return IntStream.iterate(0, key -> key + 1)
                .mapToObj(key -> "k" + key)
                .filter(key -> scenario.partitionOf(key, partitions()) == partition)
                .findFirst()
                .orElseThrow();
    }

    public void send(int producer, String key) {
        int partition = scenario.partitionOf(key, counts[producer]);
        if (partition != scenario.partitionOf(key, latestCounts.merge(key, counts[producer], Math::max))) {
            world.coverage().reached(GrowthSituation.KEY_SENT_TO_AN_EARLIER_PARTITION_AGAIN);
        }
        produce(new Sent(checker.nextId(), producer, key, world.timeline().wallMillis(), false), partition);
    }

    /** As a producer that learnt a number which the topic had only for a moment. Its key is new, since no order is promised for it. */
    public void sendBy(int count) {
        int id = checker.nextId();
        String key = "brief" + id;
        produce(new Sent(id, 0, key, world.timeline().wallMillis(), false), scenario.partitionOf(key, count));
    }

    private void sendStray() {
        int id = checker.nextId();
        produce(new Sent(id, 0, "stray" + id, world.timeline().wallMillis(), true), dice.below(partitions()));
    }

    private void produce(Sent event, int partition) {
        checker.onSent(event);
        Entry entry = new Entry(
                Codecs.STRING.encode(event.key()), Codecs.STRING.encode(event.id() + " " + event.millis()), List.of());
        kafka.partitions(Tallies.INPUT)
                .get(partition)
                .produce(List.of(entry), event.millis(), dice.chance(0.05) ? 1 : 0);
    }

    private String anyKey() {
        return "k" + dice.skewed(keys, scenario.skew());
    }

    private int partitions() {
        return kafka.partitions(Tallies.INPUT).size();
    }
}
