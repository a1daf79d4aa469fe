package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Alarms;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The senders of the {@link Alarms} job. Their clocks run behind by different amounts, and some partitions go quiet. */
public final class AlarmSenders {
    /** Few, so that a timer is often set twice or cancelled. One is the start of another. */
    private static final List<String> TAGS = List.of("", "a", "ab", Alarms.SNOOZE);

    private static final long DUE_STEP_MILLIS = 100;

    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final Alarms.Timing timing;
    private final SimKafka kafka;
    private final int groups;
    private final List<Alarms.Sent> sent = new ArrayList<>();
    private int hottest;
    private boolean stopped;

    public AlarmSenders(World world, Scenario scenario, Alarms.Timing timing, SimKafka kafka) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.timing = timing;
        this.kafka = kafka;
        this.groups = (int) dice.spread(1, 40);
    }

    /** In the order sent. */
    public List<Alarms.Sent> sent() {
        return sent;
    }

    public void start() {
        if (stopped) {
            return;
        }
        for (int left = dice.chance(0.02) ? dice.between(10, 300) : dice.between(1, 4); left > 0; left--) {
            sendOne();
        }
        if (dice.chance(0.003)) {
            setManyTimers();
        }
        hottest = dice.chance(0.01) ? dice.below(scenario.keys()) : hottest;
        long meanGap = 6 * scenario.stormNanos() / scenario.events();
        world.timeline().after(dice.uniform(0, dice.chance(0.01) ? 2 * Timeline.SECONDS : 2 * meanGap), this::start);
    }

    /** Sends an event every few milliseconds for a while. */
    public void rush(long nanos) {
        if (!stopped && nanos > 0) {
            sendOne();
            long gapNanos = dice.uniform(0, 6 * Timeline.MILLIS);
            world.timeline().after(gapNanos, () -> rush(nanos - gapNanos));
        }
    }

    public void stop() {
        stopped = true;
    }

    /** Sends every partition an event from the far future, so that all before it falls due. */
    public void endTime() {
        long millis = world.timeline().wallMillis() + Duration.ofDays(1).toMillis();
        for (int partition = 0; partition < scenario.partitions(); partition++) {
            String key = "k0";
            for (int i = 1; scenario.partitionOf(key) != partition; i++) {
                key = "k" + i;
            }
            send(new Partition(Alarms.CALLS, partition), key, call(millis, Alarms.Wish.NOTHING, 0, ""));
            send(new Partition(Alarms.TIPS, partition), "", call(millis, Alarms.Wish.NOTHING, 0, "end" + partition));
        }
    }

    /** More in one grain than its range keeps in view, and more than one page holds. */
    private void setManyTimers() {
        long now = world.timeline().wallMillis();
        long dueMillis = now + dice.uniform(0, 3_000);
        String key = "k" + dice.below(scenario.keys());
        Alarms.Wish wish = dice.pick(List.of(Alarms.Wish.SET, Alarms.Wish.REMIND));
        for (int left = dice.between(70, 300); left > 0; left--) {
            send(
                    new Partition(Alarms.CALLS, scenario.partitionOf(key)),
                    key,
                    call(now, wish, dueMillis, "#" + sent.size()));
        }
    }

    private void sendOne() {
        long now = world.timeline().wallMillis();
        long millis =
                now - dice.uniform(0, dice.chance(0.1) ? 3 * timing.latenessMillis() + 50 : timing.latenessMillis());
        String key = "k" + (hottest + dice.skewed(scenario.keys(), scenario.skew())) % scenario.keys();
        if (dice.chance(0.25)) {
            int partition = dice.skewed(scenario.partitions(), 2);
            String tipKey = dice.chance(0.5) ? "" : key;
            send(
                    new Partition(Alarms.TIPS, partition),
                    tipKey,
                    call(millis, Alarms.Wish.NOTHING, 0, partition + "/" + tipKey));
            return;
        }
        Alarms.Wish wish = dice.chance(0.4) ? Alarms.Wish.SET : dice.pick(List.of(Alarms.Wish.values()));
        long due = (now + dice.uniform(-500, dice.chance(0.7) ? 600 : 8_000)) / DUE_STEP_MILLIS * DUE_STEP_MILLIS;
        String tag = dice.pick(TAGS);
        if (timing.idleMillis() > 0) {
            // An idle watermark depends on timing, and so would which timers a cancellation or a repeat still finds.
            wish = wish == Alarms.Wish.CANCEL ? Alarms.Wish.SET : wish;
            tag += "#" + sent.size();
        }
        send(new Partition(Alarms.CALLS, scenario.partitionOf(key)), key, call(millis, wish, due, tag));
    }

    /** The first group's key is empty. */
    private Alarms.Call call(long millis, Alarms.Wish wish, long dueMillis, String tag) {
        int group = dice.skewed(groups, 2);
        return new Alarms.Call(sent.size() + 1, millis, group == 0 ? "" : "g" + group, wish, dueMillis, tag);
    }

    /** An empty key is sent as none. */
    private void send(Partition partition, String key, Alarms.Call call) {
        Entry record =
                new Entry(key.isEmpty() ? null : Codecs.STRING.encode(key), Alarms.Call.CODEC.encode(call), List.of());
        long now = world.timeline().wallMillis();
        kafka.partitions(partition.topic())
                .get(partition.index())
                .produce(List.of(record), now, dice.chance(0.05) ? dice.between(1, 20) : 0);
        sent.add(new Alarms.Sent(partition, now, key, call));
    }
}
