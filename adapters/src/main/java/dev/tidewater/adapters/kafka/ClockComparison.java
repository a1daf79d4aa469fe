package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.BrokerClock;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/** One append to each of some brokers, for the stamps on the answers. It teaches the {@link BrokerClock} nothing. */
final class ClockComparison {
    private final Connections connections;
    private final BrokerClock ownClocks;
    private final Consumer<Result<List<Long>>> then;
    private final List<Long> distancesMillis = new ArrayList<>();
    private int unanswered;

    ClockComparison(Connections connections, BrokerClock ownClocks, Consumer<Result<List<Long>>> then) {
        this.connections = connections;
        this.ownClocks = ownClocks;
        this.then = then;
    }

    void start(List<Leader> leaders, byte[] record) {
        unanswered = leaders.size();
        if (leaders.isEmpty()) {
            then.accept(Result.ok(List.of()));
        }
        Moment sent = ownClocks.moment();
        for (Leader leader : leaders) {
            TimeRequests.send(
                    connections,
                    leader,
                    Lane.ADMIN,
                    Batches.ofOne(record, sent.wallMillis()),
                    result -> onAnswer(result, sent));
        }
    }

    private void onAnswer(Result<PartitionProduceResponse> result, Moment sent) {
        if (result instanceof Result.Ok<PartitionProduceResponse>(PartitionProduceResponse answer)
                && answer.errorCode() == Errors.NONE.code()
                && answer.logAppendTimeMs() != RecordBatch.NO_TIMESTAMP) {
            distancesMillis.add(ownClocks.mostDistanceMillis(answer.logAppendTimeMs(), sent));
        }
        if (--unanswered == 0) {
            then.accept(Result.ok(List.copyOf(distancesMillis)));
        }
    }
}
