package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Hands each read to the {@link BrokerReads} of its partition's leader. */
final class Reads {
    private final Routes routes;
    private final Offsets offsets;
    private final Connections connections;
    private final Timers timers;
    private final Unpackers unpackers;
    private final ReadEpochs epochs = new ReadEpochs();
    private final Map<Endpoint, BrokerReads> byBroker = new HashMap<>();

    Reads(Routes routes, Offsets offsets, Connections connections, Timers timers, Unpackers unpackers) {
        this.routes = routes;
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
        routes.find(
                partition,
                Answers.onOk(
                        then,
                        leader -> byBroker.computeIfAbsent(
                                        leader.broker(),
                                        broker -> new BrokerReads(
                                                broker, offsets, epochs, connections, timers, unpackers))
                                .add(leader, offset, epoch, maxBytes, routes.watching(then))));
    }

    void dispatch() {
        byBroker.values().forEach(BrokerReads::dispatch);
    }
}
