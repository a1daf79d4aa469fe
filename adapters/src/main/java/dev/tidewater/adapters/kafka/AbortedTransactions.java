package dev.tidewater.adapters.kafka;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Tells which fetched batches a reader may see. A broker sends aborted batches like any others, with a list of where
 * each aborted transaction began; it lasts until its producer's abort marker.
 */
final class AbortedTransactions {
    private final PriorityQueue<AbortedTransaction> ahead =
            new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    private final Set<Long> abortingProducers = new HashSet<>();

    AbortedTransactions(@Nullable List<AbortedTransaction> listed) {
        if (listed != null) {
            ahead.addAll(listed);
        }
    }

    /** Must be shown every batch, in order. */
    boolean admits(RecordBatch batch) {
        while (!ahead.isEmpty() && ahead.element().firstOffset() <= batch.lastOffset()) {
            abortingProducers.add(ahead.remove().producerId());
        }
        if (batch.isControlBatch()) {
            for (Record marker : batch) {
                if (!marker.hasKey()) {
                    throw new InvalidRecordException("a transaction's marker has no key");
                }
                if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
                    abortingProducers.remove(batch.producerId());
                }
            }
            return false;
        }
        return !(batch.isTransactional() && abortingProducers.contains(batch.producerId()));
    }
}
