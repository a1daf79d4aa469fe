package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;

/** Finds what compaction has removed from a partition. Kafka's own consumer cannot tell that from aborted records and markers. */
final class CompactedOffsets {
    private static final int READ_BYTES = 4 << 20;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private CompactedOffsets() {}

    /** Describes the loss from one offset up to another, if there is any. It blocks, so the log must answer on another thread. */
    static Optional<String> lossIn(Log log, Partition partition, long from, long until) throws InterruptedException {
        long first = until;
        long removed = 0;
        for (long offset = from; offset < until; ) {
            Records records = readOn(log, partition, offset);
            for (Records.Flaw flaw : records.flaws()) {
                if (flaw.kind() == Records.Flaw.Kind.REMOVED && flaw.from() < until) {
                    first = Math.min(first, flaw.from());
                    removed += Math.min(flaw.until(), until) - flaw.from();
                }
            }
            offset = records.nextOffset();
        }
        return removed == 0
                ? Optional.empty()
                : Optional.of(
                        "%s: compaction has removed %d unread offsets, from %d on, which are never processed. A table then lacks those versions, and may have missed deletions"
                                .formatted(partition, removed, first));
    }

    private static Records readOn(Log log, Partition partition, long offset) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        int limit = READ_BYTES;
        String why = "it gives nothing";
        while (System.nanoTime() - deadlineNanos < 0) {
            BlockingQueue<Result<Records>> answer = new ArrayBlockingQueue<>(1);
            log.readOn(partition, offset, Records.NO_EPOCH, limit, answer::add);
            Result<Records> result = answer.poll(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
            if (result instanceof Result.Ok<Records>(Records records)) {
                if (records.nextOffset() > offset) {
                    return records;
                }
                limit = Math.max(limit, records.nextRecordBytes());
            } else if (result instanceof Result.Failed<Records> failed) {
                why = failed.detail();
            }
            Thread.sleep(PAUSE);
        }
        throw new KafkaException("cannot read " + partition + " at offset " + offset + ": " + why);
    }
}
