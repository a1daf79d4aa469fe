package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.check.TallyChecker;
import dev.tidewater.verify.sim.check.TallyChecker.Sent;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Tallies;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Sends the events of {@link Tallies} in the order of their times, so none is ever late. */
public final class TallySenders {
    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final SimKafka kafka;
    private final TallyChecker checker;

    /** How many partitions each key's sender believes in. */
    private final int[] counts;

    private boolean paused;
    private int firstTouch;

    public TallySenders(World world, Scenario scenario, SimKafka kafka, TallyChecker checker) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.kafka = kafka;
        this.checker = checker;
        this.counts = new int[Math.min(scenario.keys(), 60)];
        Arrays.fill(counts, scenario.partitions());
    }

    public void start() {
        world.timeline().after(dice.uniform(0, 4 * scenario.stormNanos() / scenario.events()), () -> {
            if (!paused) {
                send(dice.skewed(counts.length, scenario.skew()));
            }
            start();
        });
    }

    public void pause(boolean pause) {
        paused = pause;
    }

    public void touchEveryKey() {
        firstTouch = checker.sent().size();
        IntStream.range(0, counts.length).forEach(this::send);
    }

    /** A late reset may give up those very events, and then no watermark would close the last windows. */
    public void touchAgainIfGivenUp() {
        if (checker.hasExcusedAnyFrom(firstTouch)) {
            touchEveryKey();
        }
    }

    /** Each sender learns how many partitions the topic has in its own time. */
    public void refreshWithin(long nanos) {
        for (int i = 0; i < counts.length; i++) {
            int key = i;
            Runnable refresh =
                    () -> counts[key] = kafka.partitions(Tallies.INPUT).size();
            if (nanos == 0) {
                refresh.run();
            } else {
                world.timeline().after(dice.uniform(0, nanos), refresh);
            }
        }
    }

    /** Sends events once more, to the topic as it is now. */
    public void copy(List<Sent> events) {
        int count = kafka.partitions(Tallies.INPUT).size();
        events.forEach(
                event -> checker.sent().set(event.id(), produce(event.id(), event.key(), event.millis(), count)));
    }

    private void send(int key) {
        checker.onSent(
                produce(checker.sent().size(), "k" + key, world.timeline().wallMillis(), counts[key]));
    }

    private Sent produce(int id, String key, long millis, int count) {
        int partition = scenario.partitionOf(key, count);
        Entry entry = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(id + " " + millis), List.of());
        long offset = kafka.partitions(Tallies.INPUT)
                .get(partition)
                .produce(List.of(entry), millis, dice.chance(0.05) ? 1 : 0);
        return new Sent(id, key, millis, kafka.idOf(Tallies.INPUT), partition, offset);
    }
}
