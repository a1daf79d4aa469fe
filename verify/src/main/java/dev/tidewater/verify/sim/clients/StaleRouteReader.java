package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.verify.sim.check.ReadChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.LedgerOracle.History;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Keeps asking a key's owner for as long as it answers or is silent, from a host that no fault cuts off. The engine's
 * own client moves on at the first failure, so it seldom reaches a worker that is fenced and does not know it yet.
 */
final class StaleRouteReader {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final long MAX_GAP_NANOS = 600 * Timeline.MILLIS;
    private static final int KEYS = 6;

    private final Dice dice;
    private final Cluster cluster;
    private final LedgerSenders senders;
    private final ReadChecker checker;
    private final SimLoop loop;
    private final RpcEndpoint exchange;
    private boolean stopped;

    StaleRouteReader(World world, Cluster cluster, LedgerSenders senders, ReadChecker checker) {
        this.dice = world.dice().fork();
        this.cluster = cluster;
        this.senders = senders;
        this.checker = checker;
        this.loop = new SimLoop(world, "reader");
        this.exchange = new RpcEndpoint(loop, cluster.bind(loop), dice.generator());
    }

    void start() {
        for (int i = 0; i < KEYS; i++) {
            later(this::locate);
        }
    }

    void stop() {
        stopped = true;
    }

    private void locate() {
        History key = senders.someKey();
        byte[] bytes = Codecs.STRING.encode(key.key());
        Address controller = dice.pick(cluster.controllers()).address(0);
        Duration timeout = Duration.ofNanos(MAX_GAP_NANOS);
        exchange.call(controller, "", new Request.Locate("", bytes), Response.Owners.class, timeout, result -> {
            if (result instanceof Result.Ok<Response.Owners>(Response.Owners found)) {
                found.owners().stream()
                        .filter(owner -> owner.range().slice().contains(Keys.hash(bytes)))
                        .findFirst()
                        .ifPresentOrElse(
                                owner -> new Route(key, owner.address(), found.instance()).read(),
                                () -> later(this::locate));
            } else {
                later(this::locate);
            }
        });
    }

    private void later(Runnable action) {
        if (!stopped) {
            loop.schedule(dice.uniform(0, MAX_GAP_NANOS), action);
        }
    }

    private final class Route {
        private final History key;
        private final Address owner;
        private final String instance;
        private boolean refused;

        Route(History key, Address owner, String instance) {
            this.key = key;
            this.owner = owner;
            this.instance = instance;
        }

        void read() {
            Consumer<ReadAnswer> check = checker.begin(key, false);
            Request.Read request = new Request.Read(Codecs.STRING.encode(key.key()), false);
            exchange.call(owner, instance, request, Response.Value.class, PATIENCE, result -> {
                switch (result) {
                    case Result.Ok<Response.Value>(Response.Value value) -> check.accept(value.answer());
                    case Result.Failed<Response.Value> _ -> refused = true;
                }
            });
            later(refused ? StaleRouteReader.this::locate : this::read);
        }
    }
}
