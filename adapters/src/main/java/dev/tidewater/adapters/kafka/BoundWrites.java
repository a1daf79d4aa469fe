package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Binding;
import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Holds a batch of outputs to its {@link Binding}, and to its leader's clock, before {@link Writes} gets it. */
final class BoundWrites {
    /** A batch that is yet to be stamped. */
    record Batch(
            Partition partition,
            int bytes,
            LongFunction<MemoryRecords> withStamp,
            long stampMillis,
            Moment made,
            long evidenceNanos,
            int leaderEpoch) {}

    private final Routes routes;
    private final PublishSockets sockets;
    private final LeaderClocks leaderClocks;
    private final Writes writes;
    private final BrokerClock clock;

    BoundWrites(Routes routes, PublishSockets sockets, LeaderClocks leaderClocks, Writes writes, BrokerClock clock) {
        this.routes = routes;
        this.sockets = sockets;
        this.leaderClocks = leaderClocks;
        this.writes = writes;
        this.clock = clock;
    }

    /** Does all that must precede a batch's evidence, so that a topic's first batch leaves at once. */
    void prepareFor(String topic) {
        sockets.openAhead(topic);
        leaderClocks.readAhead(topic);
    }

    /** Answers with the batch's first offset. It calls a batch outdated only when all is ready for the next. */
    void add(Batch batch, Consumer<Result<Position>> then) {
        Consumer<Result<Position>> unsent = result -> then.accept(Writes.unsent(result));
        Consumer<Leader> stamp = leader -> leaderClocks.limit(
                leader,
                batch.stampMillis(),
                batch.evidenceNanos(),
                Answers.onOk(unsent, millis -> sendIfBound(batch, leader, millis, then)));
        routes.find(
                batch.partition(),
                Answers.onOk(
                        unsent, leader -> sockets.whenOpen(leader, Answers.onOk(unsent, _ -> stamp.accept(leader)))));
    }

    private void sendIfBound(Batch batch, Leader leader, long stampMillis, Consumer<Result<Position>> then) {
        if (leader.epoch() != batch.leaderEpoch() || !sockets.hasOpenSince(leader, batch.evidenceNanos())) {
            then.accept(Result.failed(
                    Result.Fault.OUTDATED,
                    "the leader of " + leader.partition() + ", or the connection to it, is new"));
            return;
        }
        writes.add(
                batch.partition(),
                leader,
                batch.bytes(),
                () -> batch.withStamp().apply(stampMillis),
                () -> clock.moment().mayBeLaterThan(batch.made(), Log.MAX_PUBLISH_WAIT_NANOS)
                        || !sockets.hasOpenSince(leader, batch.evidenceNanos()),
                socket -> socket.isOpenSince(batch.evidenceNanos()),
                result -> {
                    if (result instanceof Result.Failed<Position> failed
                            && failed.fault() == Result.Fault.STAMP_REFUSED) {
                        leaderClocks.onStampRefused(leader);
                    }
                    then.accept(result);
                });
    }
}
