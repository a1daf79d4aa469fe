package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.verify.sim.check.ReadChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads keys through any node, zombies included, many at a time, and shows every answer to the checker. */
public final class Readers {
    private static final Logger LOG = LoggerFactory.getLogger(Readers.class);

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final LedgerSenders senders;
    private final ReadChecker checker;
    private final StaleRouteReader staleRoutes;
    private final long gapNanos;
    private boolean stopped;

    public Readers(World world, Cluster cluster, LedgerSenders senders, ReadChecker checker) {
        this.world = world;
        this.dice = world.dice().fork();
        this.cluster = cluster;
        this.senders = senders;
        this.checker = checker;
        this.staleRoutes = new StaleRouteReader(world, cluster, senders, checker);
        // Reads load state, so some runs have few of them and leave the misses to events.
        this.gapNanos = dice.spread(10 * Timeline.MILLIS, 500 * Timeline.MILLIS);
    }

    public void start() {
        if (dice.chance(0.7)) {
            staleRoutes.start();
        }
        readSomeKey();
    }

    private void readSomeKey() {
        if (stopped) {
            return;
        }
        Machine machine = dice.pick(cluster.machines());
        Client client = machine.client();
        History key = senders.someKey();
        boolean allowStale = dice.chance(0.3);
        if (client != null) {
            machine.loop().run(() -> read(client, key, allowStale, _ -> {}));
        }
        world.timeline().after(dice.uniform(0, 2 * gapNanos), this::readSomeKey);
    }

    public void stop() {
        stopped = true;
        staleRoutes.stop();
    }

    public void read(Client client, History key, boolean allowStale, Consumer<Result<ReadAnswer>> then) {
        Consumer<ReadAnswer> check = checker.begin(key, allowStale);
        client.read(Codecs.STRING.encode(key.key()), allowStale, result -> {
            LOG.debug("read {}: {}", key.key(), result);
            if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer)) {
                world.coverage().reached(allowStale ? Situation.STALE_READ_ANSWERED : Situation.READ_ANSWERED);
                check.accept(answer);
            }
            then.accept(result);
        });
    }
}
