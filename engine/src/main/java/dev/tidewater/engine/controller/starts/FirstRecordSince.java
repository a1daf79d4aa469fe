package dev.tidewater.engine.controller.starts;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds a partition's first committed record of a time or later, or else its end. Kafka's own search stops at a transaction's
 * marker too, which bears the time of the commit, so this reads on from there. It fails while an open transaction hides those records.
 */
record FirstRecordSince(Log log, long millis) {
    private static final int READ_BYTES = 1 << 20;

    void find(Partition partition, Consumer<Result<Long>> then) {
        log.confirmEnd(
                partition,
                onOk(
                        then,
                        end -> log.findFirstSince(
                                partition, millis, onOk(then, first -> search(partition, first, end, then)))));
    }

    private void search(Partition partition, long offset, long end, Consumer<Result<Long>> then) {
        if (offset >= end) {
            then.accept(Result.ok(end));
            return;
        }
        log.findStableEnd(partition, onOk(then, stable -> {
            if (offset < stable) {
                read(partition, offset, end, then);
            } else {
                peek(partition, offset, stable, then);
            }
        }));
    }

    /** Such an offset is Kafka's own answer, since a read ends at an open transaction's first record. So its time is late enough. */
    private void peek(Partition partition, long offset, long stable, Consumer<Result<Long>> then) {
        String hidden = "a sender's transaction at offset " + stable + " of " + partition
                + " is still open, and hides the first record of the time that was given. The job starts when that commits or times out";
        log.isPlainRecord(
                partition,
                offset,
                onOk(
                        then,
                        isPlain -> then.accept(
                                isPlain ? Result.ok(offset) : Result.failed(Result.Fault.UNAVAILABLE, hidden))));
    }

    private void read(Partition partition, long offset, long end, Consumer<Result<Long>> then) {
        Consumer<Records> look = records -> IntStream.range(0, records.count())
                .filter(index -> records.timestamps()[index] >= millis)
                .findFirst()
                .ifPresentOrElse(
                        index -> then.accept(Result.ok(Math.min(records.offsets()[index], end))),
                        () -> search(partition, records.nextOffset(), end, then));
        log.read(partition, offset, READ_BYTES, onOk(then, look));
    }

    private static <T> Consumer<Result<T>> onOk(Consumer<Result<Long>> onFailure, Consumer<T> next) {
        return result -> {
            switch (result) {
                case Result.Ok<T>(T value) -> next.accept(value);
                case Result.Failed<T> failed -> onFailure.accept(Result.failed(failed.fault(), failed.detail()));
            }
        };
    }
}
