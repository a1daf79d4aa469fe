package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.check.JoinChecker;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Billing;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The senders of the {@link Billing} job. Their clocks are sound, and a seed decides which of the topics are nearly quiet. */
public final class BillingSenders {
    private static final long BACKFILL_AGE_MILLIS = Duration.ofDays(1).toMillis();

    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final SimKafka kafka;
    private final JoinChecker checker;
    private final boolean plansHaveTombstones;
    private final int customers;
    private final int regions;
    private final double shareOfChanges;
    /** The numbers of partitions that it has learnt since the start, by topic. */
    private final Map<String, Integer> counts = new HashMap<>();

    private int sent;
    private boolean stopped;

    public BillingSenders(World world, Scenario scenario, Billing.Shape shape, SimKafka kafka, JoinChecker checker) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.kafka = kafka;
        this.checker = checker;
        this.plansHaveTombstones = shape.plans() == Billing.PlanRoute.DIRECT;
        this.customers = (int) dice.spread(1, scenario.keys());
        this.regions = dice.between(1, 8);
        this.shareOfChanges = dice.pick(List.of(0.03, 0.3, 0.6, 0.95));
    }

    /** Rows, and uses that are older than all of them. A new job must show those uses the rows. */
    public void backfill() {
        IntStream.range(0, 20).forEach(_ -> changeARow());
        IntStream.range(0, 20).forEach(_ -> use(world.timeline().wallMillis() - BACKFILL_AGE_MILLIS));
    }

    public void start() {
        if (stopped) {
            return;
        }
        for (int left = dice.chance(0.02) ? dice.between(10, 100) : dice.between(1, 3); left > 0; left--) {
            if (dice.chance(shareOfChanges)) {
                changeARow();
            } else {
                use(world.timeline().wallMillis());
            }
        }
        long meanGap = 6 * scenario.stormNanos() / scenario.events();
        world.timeline().after(dice.uniform(0, dice.chance(0.01) ? 2 * Timeline.SECONDS : 2 * meanGap), this::start);
    }

    public void stop() {
        stopped = true;
    }

    public void learn(String topic) {
        counts.put(topic, kafka.partitions(topic).size());
    }

    private void use(long stampMillis) {
        Billing.Use use = nextUse();
        checker.onUse(use, stampMillis);
        send(Billing.USES, use.meter(), use.text(), stampMillis);
    }

    private void changeARow() {
        Billing.Use near = nextUse();
        boolean isPlan = dice.chance(0.6);
        String key = isPlan ? near.customer() : near.region();
        String row = (plansHaveTombstones || !isPlan) && dice.chance(0.1) ? null : "v" + near.id();
        checker.onChange(key, world.timeline().wallMillis(), row == null ? Billing.NO_ROW : row);
        send(isPlan ? Billing.PLANS : Billing.RATES, key, row, world.timeline().wallMillis());
    }

    private Billing.Use nextUse() {
        int meter = dice.skewed(scenario.keys(), scenario.skew());
        return new Billing.Use(++sent, "m" + meter, "c" + meter % customers, "r" + meter % regions);
    }

    private void send(String topic, String key, @Nullable String value, long stampMillis) {
        Entry record =
                new Entry(Codecs.STRING.encode(key), value == null ? null : Codecs.STRING.encode(value), List.of());
        kafka.partitions(topic)
                .get(scenario.partitionOf(key, counts.getOrDefault(topic, scenario.partitions())))
                .produce(List.of(record), stampMillis, dice.chance(0.05) ? dice.between(1, 20) : 0);
    }
}
