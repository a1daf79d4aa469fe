package dev.tidewater.verify.sim.cluster;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An operator who replaces an older build of Tidewater a process at a time, in any order. This one is impatient, and keeps asking for
 * the raise from the first restart on, so that it races with older workers that join and older controllers that do not answer.
 */
final class Rollout {
    private static final FeatureLevels OLDER = new FeatureLevels(1, 1);
    private static final long RETRY_NANOS = 200 * Timeline.MILLIS;

    private final World world;
    private final Cluster cluster;
    private final FleetLevels levels;
    private final SimLoop loop;
    private final Set<Machine> outdated = new HashSet<>();
    private boolean installed;

    Rollout(World world, Cluster cluster, FleetLevels levels) {
        this.world = world;
        this.cluster = cluster;
        this.levels = levels;
        this.loop = new SimLoop(world, "rollout");
    }

    static boolean isRefusalOfOlderBuild(String why) {
        return why.contains(OLDER.obstacleAt(FeatureLevels.OF_THIS_BUILD.max()).orElseThrow());
    }

    /** The last process is restarted within this time. */
    void startWithin(long nanos) {
        levels.install(this::buildToStart);
        Client client = cluster.connect(loop);
        loop.runAfter(world.dice().uniform(0, nanos / 2), () -> {
            installed = true;
            List<Machine> machines = cluster.machines();
            machines.forEach(machine -> loop.runAfter(world.dice().uniform(0, nanos / 2), () -> replace(machine)));
            raise(client);
        });
    }

    private FeatureLevels buildToStart(Machine machine) {
        if (installed) {
            outdated.remove(machine);
            return FeatureLevels.OF_THIS_BUILD;
        }
        outdated.add(machine);
        return OLDER;
    }

    private void replace(Machine machine) {
        if (machine.alive() && outdated.contains(machine)) {
            cluster.restart(machine);
        }
    }

    private void raise(Client client) {
        Optional<Integer> level = Optional.of(FeatureLevels.OF_THIS_BUILD.max());
        client.remedy(new Remedy.RaiseFeatureLevel(level), true, result -> {
            if (!(result instanceof Result.Ok<RemedyAnswer>(RemedyAnswer answer))) {
                raise(client);
            } else if (answer.kind() == RemedyAnswer.Kind.APPLIED) {
                world.coverage().reached(Situation.FEATURE_LEVEL_RAISED_MIDWAY);
            } else if (answer.text().contains("supports only")) {
                world.coverage().reached(Situation.RAISE_HELD_BY_AN_OLDER_NODE);
                loop.runAfter(RETRY_NANOS, () -> raise(client));
            }
        });
    }
}
