package dev.tidewater.verify.sim.cluster;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ControllerLevels;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.wire.FeatureLevels;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.World;
import java.util.Optional;
import java.util.function.Function;

/** The feature levels of the build that each process starts with, and the controllers' {@code --feature-level}. */
final class FleetLevels {
    private final World world;
    private Function<Machine, FeatureLevels> builds = _ -> FeatureLevels.OF_THIS_BUILD;
    private Optional<Integer> pin = Optional.empty();
    private boolean startedAtLatest = true;

    FleetLevels(World world) {
        this.world = world;
    }

    void pin(int level) {
        pin = Optional.of(level);
        startedAtLatest = false;
    }

    void unpin() {
        pin = Optional.empty();
    }

    void install(Function<Machine, FeatureLevels> newBuilds) {
        builds = newBuilds;
        startedAtLatest = false;
    }

    boolean startedAtLatest() {
        return startedAtLatest;
    }

    FeatureLevels ofWorker(Machine machine) {
        return builds.apply(machine);
    }

    ControllerLevels ofController(Machine machine) {
        return new ControllerLevels(builds.apply(machine), pin);
    }

    /** The job starts at level 1, and an operator raises it at some moment within this time. */
    void raiseWithin(long nanos, Function<SimLoop, Client> connect) {
        pin(1);
        SimLoop loop = new SimLoop(world, "raiser");
        Client client = connect.apply(loop);
        loop.runAfter(world.dice().uniform(0, nanos), () -> raise(client));
    }

    void raise(Client client) {
        unpin();
        client.remedy(new Remedy.RaiseFeatureLevel(Optional.empty()), true, result -> {
            if (!(result instanceof Result.Ok<RemedyAnswer>(RemedyAnswer answer))) {
                raise(client);
            } else if (answer.kind() == RemedyAnswer.Kind.APPLIED) {
                world.coverage().reached(Situation.FEATURE_LEVEL_RAISED_MIDWAY);
            }
        });
    }
}
