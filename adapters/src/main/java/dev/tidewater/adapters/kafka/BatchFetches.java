package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Result;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Fetches one partition's batches, whatever becomes of their transactions. An answer with neither a batch nor an error means that the
 * log has none from that offset on: see {@link Offsets#confirmEmptiness}.
 */
record BatchFetches(Connections connections, Offsets offsets) {
    /** A scan that fails begins again from its start, so one slow read from tiered storage should not end it. */
    private static final int ATTEMPTS = 10;

    private static final int RETRY_WAIT_MILLIS = 500;

    /** The first batch comes whole, whatever the limit. */
    void fetch(Leader leader, long offset, int maxBytes, Consumer<Result<PartitionData>> then) {
        fetch(leader, offset, maxBytes, 1, then);
    }

    private void fetch(Leader leader, long offset, int maxBytes, int attempt, Consumer<Result<PartitionData>> then) {
        Fetch fetch = new Fetch();
        fetch.add(leader, offset, maxBytes);
        int waitMillis = attempt == 1 ? 0 : RETRY_WAIT_MILLIS;
        fetch.send(
                connections,
                leader.broker(),
                Lane.READ,
                IsolationLevel.READ_UNCOMMITTED,
                waitMillis,
                Answers.onOk(then, response -> {
                    PartitionData share = Fetch.share(leader, response);
                    if (share.errorCode() != Errors.NONE.code() || FetchedRecords.hasWholeBatch(share)) {
                        then.accept(Result.ok(share));
                        return;
                    }
                    offsets.confirmEmptiness(leader, offset, share.highWatermark(), result -> {
                        if (result instanceof Result.Failed && attempt < ATTEMPTS) {
                            fetch(leader, offset, maxBytes, attempt + 1, then);
                        } else {
                            then.accept(result.map(_ -> share));
                        }
                    });
                }));
    }
}
