package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Hands each read to the {@link BrokerReads} of its partition's leader, or of one of its {@link NearbyReplicas}. */
final class Reads {
    private final Routes routes;
    private final NearbyReplicas nearby;
    private final Offsets offsets;
    private final Connections connections;
    private final Timers timers;
    private final Unpackers unpackers;
    private final ReadEpochs epochs = new ReadEpochs();
    private final Map<Endpoint, BrokerReads> byBroker = new HashMap<>();

    Reads(
            Routes routes,
            NearbyReplicas nearby,
            Offsets offsets,
            Connections connections,
            Timers timers,
            Unpackers unpackers) {
        this.routes = routes;
        this.nearby = nearby;
        this.offsets = offsets;
        this.connections = connections;
        this.timers = timers;
        this.unpackers = unpackers;
    }

    /**
     * @param epoch the leader epoch to name, which a worker gives for its input; if empty, that of the last batch that this
     *     client read before the offset
     */
    void add(Partition partition, long offset, OptionalInt epoch, int maxBytes, Consumer<Result<Records>> then) {
        routes.find(partition, Answers.onOk(then, leader -> {
            // With the epoch of the last batch, a follower shows that its log is the one that has been read so far.
            boolean followsOn = epoch.orElse(Records.NO_EPOCH) != Records.NO_EPOCH;
            Optional<Leader> follower = nearby.insteadOf(leader)
                    .filter(_ -> followsOn && connections.visits().unseenRestarts() == Visits.NONE);
            if (follower.isEmpty()) {
                at(leader).add(leader, offset, epoch, maxBytes, routes.watching(then));
                return;
            }
            at(follower.get())
                    .add(
                            follower.get(),
                            offset,
                            epoch,
                            maxBytes,
                            routes.watching(answer -> nearby.accept(leader.partition(), offset, answer)
                                    .ifPresentOrElse(
                                            records -> then.accept(Result.ok(records)),
                                            () -> timers.after(
                                                    0, () -> add(partition, offset, epoch, maxBytes, then)))));
        }));
    }

    private BrokerReads at(Leader route) {
        return byBroker.computeIfAbsent(
                route.broker(), broker -> new BrokerReads(broker, offsets, epochs, connections, timers, unpackers));
    }

    void dispatch() {
        byBroker.values().forEach(BrokerReads::dispatch);
    }
}
