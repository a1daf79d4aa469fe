package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.Optional;

/**
 * Looks ahead in one source for the next record of a key that a growth has moved to another partition. Only such a record can have to go before
 * a later source's. Once all senders know of the growth there is none, and a {@link CutOrder} is free to take the sources in any order.
 *
 * <p>It looks in the source's queue, and then reads on by itself. It keeps nothing of what it reads but an offset.
 */
final class MovedKeySearch {
    private final InputQueue queue;
    private final SearchReads reads;
    private final Backoff backoff;

    /** None lies between the source's turns and here. */
    private long clearUntil = Long.MIN_VALUE;

    /** Whether one may lie just there. */
    private boolean hasStopped;

    private boolean isReading;

    /** Counts its beginnings, so that it can tell an answer from before the last. */
    private long searches;

    MovedKeySearch(InputQueue queue, SearchReads reads) {
        this.queue = queue;
        this.reads = reads;
        this.backoff = new Backoff(reads.loop());
    }

    /** The first offset that may have one, given where the source's turns end. */
    long firstFrom(long admittedUntil) {
        return Math.max(admittedUntil, clearUntil);
    }

    /** For a source that begins again from its position. */
    void forget() {
        beginAt(Long.MIN_VALUE);
    }

    void searchQueue(long admittedUntil) {
        if (admittedUntil > clearUntil) {
            beginAt(admittedUntil);
        }
        if (hasStopped || clearUntil >= queue.readOffset()) {
            return;
        }
        for (InputQueue.Share share : queue.shares()) {
            for (int i = 0; share.untilOffset > clearUntil && i < share.count; i++) {
                if (share.offsetOf(i) >= clearUntil && queue.isOfAMovedKey(share.batch.records(), share.indices[i])) {
                    stopAt(share.offsetOf(i));
                    return;
                }
            }
        }
        clearUntil = queue.readOffset();
    }

    /** Follows a search of the queue. Returns whether it may yet get further, in which case it wakes the term. */
    boolean readOn() {
        hasStopped |= PreloadOffsets.contains(clearUntil);
        if (!hasStopped && !isReading) {
            read(0);
        }
        return !hasStopped;
    }

    Optional<Problem> problem() {
        return backoff.problem()
                .filter(_ -> isReading)
                .map(why -> InputProblem.INPUT_UNAVAILABLE.of(
                        queue.topic(),
                        "records of topic %s wait until their keys' earlier partitions can be read further: %s"
                                .formatted(queue.topic(), why)));
    }

    private void beginAt(long offset) {
        clearUntil = offset;
        hasStopped = false;
        searches++;
    }

    private void stopAt(long offset) {
        clearUntil = offset;
        hasStopped = true;
    }

    /** @param recordBytes what the next record needs, or 0 */
    private void read(int recordBytes) {
        isReading = true;
        long search = searches;
        long offset = clearUntil;
        reads.read(queue.partition(), offset, recordBytes, result -> {
            if (search != searches || offset != clearUntil || hasStopped) {
                finish();
                return;
            }
            switch (result) {
                case Result.Ok<InputBatch>(InputBatch batch) -> onRead(batch);
                case Result.Failed<InputBatch> failed
                when failed.fault() == Result.Fault.UNAVAILABLE -> backoff.retry(failed.detail(), this::finish);
                case Result.Failed<InputBatch> _ -> {
                    // The source will come to the same trouble, and report it.
                    stopAt(offset);
                    finish();
                }
            }
        });
    }

    private void onRead(InputBatch batch) {
        Records records = batch.records();
        if (records.nextOffset() > clearUntil) {
            backoff.succeeded();
            search(batch);
            finish();
        } else if (records.nextRecordBytes() > 0) {
            read(records.nextRecordBytes());
        } else if (records.endOffset() > clearUntil) {
            backoff.retry("a producer's transaction is still open", this::finish);
        } else {
            backoff.succeeded();
            backoff.retry("", this::finish);
        }
    }

    private void search(InputBatch batch) {
        Records records = batch.records();
        for (int i = 0; i < records.count(); i++) {
            if (records.offsets()[i] >= clearUntil && queue.isOwn(batch, i) && queue.isOfAMovedKey(records, i)) {
                stopAt(records.offsets()[i]);
                return;
            }
        }
        clearUntil = records.nextOffset();
    }

    private void finish() {
        isReading = false;
        reads.wake();
    }
}
