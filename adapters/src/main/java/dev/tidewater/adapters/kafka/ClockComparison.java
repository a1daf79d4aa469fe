package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.ClockGap;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Result;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/** One append to each of some brokers, for the stamps on the answers. It teaches the {@link BrokerClock} nothing. */
final class ClockComparison {
    private final Connections connections;
    private final BrokerClock ownClocks;
    private final Consumer<Result<List<ClockGap>>> then;

    ClockComparison(Connections connections, BrokerClock ownClocks, Consumer<Result<List<ClockGap>>> then) {
        this.connections = connections;
        this.ownClocks = ownClocks;
        this.then = then;
    }

    void start(List<Leader> leaders, byte[] record) {
        ClockGap.Tally tally = new ClockGap.Tally(leaders.size(), then);
        Moment sent = ownClocks.moment();
        for (Leader leader : leaders) {
            TimeRequests.send(
                    connections,
                    leader,
                    Lane.ADMIN,
                    Batches.ofOne(record, Lz4Frames.INSTANCE, sent.wallMillis()),
                    result -> tally.add(gapIn(result, sent)));
        }
    }

    private Optional<ClockGap> gapIn(Result<PartitionProduceResponse> result, Moment sent) {
        if (!(result instanceof Result.Ok<PartitionProduceResponse>(PartitionProduceResponse answer))
                || answer.errorCode() != Errors.NONE.code()) {
            return Optional.empty();
        }
        return Optional.of(
                answer.logAppendTimeMs() == RecordBatch.NO_TIMESTAMP
                        ? ClockGap.UNKNOWN
                        : ownClocks.gapTo(answer.logAppendTimeMs(), sent));
    }
}
