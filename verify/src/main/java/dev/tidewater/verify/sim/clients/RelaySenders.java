package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.check.RelayChecker;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Relay;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.List;

/** The senders of both of the {@link Relay} job's inputs. The second has records long before the job reads it. */
public final class RelaySenders {
    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final SimKafka kafka;
    private final RelayChecker checker;
    private boolean stopped;

    public RelaySenders(World world, Scenario scenario, SimKafka kafka, RelayChecker checker) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.kafka = kafka;
        this.checker = checker;
    }

    public void start() {
        if (stopped) {
            return;
        }
        String key = "k" + dice.skewed(scenario.keys(), scenario.skew());
        boolean isExtra = dice.chance(0.2);
        List<SimPartition> partitions = kafka.partitions(isExtra ? Relay.EXTRAS : Relay.EVENTS);
        Entry record = new Entry(
                Codecs.STRING.encode(key),
                Codecs.STRING.encode(isExtra ? checker.nextExtra() : checker.nextEvent(key)),
                List.of());
        partitions
                .get(scenario.partitionOf(key, partitions.size()))
                .produce(List.of(record), world.timeline().wallMillis(), 0);
        world.timeline().after(dice.uniform(0, 40 * Timeline.MILLIS), this::start);
    }

    public void stop() {
        stopped = true;
    }
}
