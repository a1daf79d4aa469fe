package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.OnFailure;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.Oracle.History;
import dev.tidewater.verify.sim.Oracle.Place;
import java.util.ArrayList;
import java.util.List;

/** The job's senders. They write in bursts and lulls, to uneven keys, with gaps in the offsets and some rubbish. */
final class Workload {
    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final SimKafka kafka;
    private final Oracle oracle;
    private final List<History> keys = new ArrayList<>();
    private int sent;
    private int hottest;
    private boolean stopped;

    Workload(World world, Scenario scenario, SimKafka kafka, Oracle oracle) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.kafka = kafka;
        this.oracle = oracle;
        for (int i = 0; i < scenario.keys(); i++) {
            String key = "k" + i;
            keys.add(oracle.declare(key, partitionOf(key, scenario.partitions())));
        }
    }

    void start() {
        if (stopped) {
            return;
        }
        int burst = dice.chance(0.03) ? dice.between(10, 100) : dice.between(1, 4);
        for (int i = 0; i < burst; i++) {
            sendOne();
        }
        if (dice.chance(0.01)) {
            hottest = dice.below(keys.size());
        }
        long meanGap = 4 * scenario.stormNanos() / scenario.events();
        world.timeline().after(dice.nanos(0, dice.chance(0.005) ? Timeline.SECONDS : 2 * meanGap), this::start);
    }

    void stop() {
        stopped = true;
    }

    History someKey() {
        return keys.get((hottest + dice.skewed(keys.size(), scenario.skew())) % keys.size());
    }

    /** Shows that every key's range still runs, and that it runs on the right state. */
    void touchEveryKey() {
        keys.forEach(key -> send(key, new Event(Event.Kind.SCAN, ++sent, -2, scenario.slots())));
    }

    /** Sends what a producer that has seen the input grow would, and expects nothing of it. */
    void sendAfterGrowth(int partitions) {
        for (History key : keys) {
            int partition = partitionOf(key.key(), partitions);
            if (partition != key.partition()) {
                produce(partition, record(key, new Event(Event.Kind.COUNT, ++sent, 0, 0)));
            }
        }
    }

    private void sendOne() {
        History key = someKey();
        Event event = new Event(
                dice.chance(0.1) ? Event.Kind.FILL : dice.pick(scenario.kinds()),
                ++sent,
                dice.below(scenario.slots()) - 2,
                dice.skewed(40, 2));
        if (dice.chance(0.02)) {
            sendRubbish(key, record(key, event));
        } else {
            send(key, event);
        }
    }

    private void send(History key, Event event) {
        Entry record = record(key, event);
        long offset = produce(key.partition(), record);
        boolean fails = event.kind() == Event.Kind.THROW && scenario.onFailure() == OnFailure.DEAD_LETTER;
        if (fails || event.kind() == Event.Kind.REJECT) {
            oracle.reject(new Place(key.partition(), offset), record);
        } else {
            oracle.apply(key, event, offset, world.timeline().wallMillis());
        }
    }

    private void sendRubbish(History key, Entry good) {
        int partition = key.partition();
        if (scenario.partitions() > 1 && dice.chance(0.3)) {
            int wrong = (partition + 1) % scenario.partitions();
            oracle.reject(new Place(wrong, produce(wrong, good)), good);
            return;
        }
        Entry record = switch (dice.below(4)) {
            case 0 -> new Entry(null, good.value(), List.of());
            case 1 -> new Entry(new byte[] {(byte) 0xFF, (byte) sent}, good.value(), List.of());
            case 2 -> new Entry(good.key(), null, List.of());
            default -> new Entry(good.key(), new byte[dice.below(4)], List.of());
        };
        oracle.reject(new Place(partition, produce(partition, record)), record);
    }

    private long produce(int partition, Entry record) {
        int gap = dice.chance(0.05) ? dice.between(1, 20) : 0;
        return kafka.partitions(Ledger.INPUT)
                .get(partition)
                .produce(List.of(record), world.timeline().wallMillis(), gap);
    }

    private static Entry record(History key, Event event) {
        return new Entry(Codecs.STRING.encode(key.key()), Event.CODEC.encode(event), List.of());
    }

    private int partitionOf(String key, int partitions) {
        byte[] bytes = Codecs.STRING.encode(key);
        return Keys.partition(scenario.partitioner(), bytes, 0, bytes.length, partitions);
    }
}
