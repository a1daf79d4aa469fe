package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the control log once, to its present end, and writes nothing. It gives no state for a log that is damaged. */
public final class ControlLogReader implements LogScan.Visitor<ControlRecord> {
    private final ControlState state = new ControlState();
    private final RecordOrder order;
    private final long endOffset;
    private final Consumer<Result<Optional<ControlState>>> then;
    private boolean hasAnswered;

    private ControlLogReader(Log.Extent extent, Consumer<Result<Optional<ControlState>>> then) {
        this.order = new RecordOrder(extent.start());
        this.endOffset = extent.end();
        this.then = then;
    }

    public static void read(Loop loop, Log log, String topic, Consumer<Result<Optional<ControlState>>> then) {
        log.describeTopic(topic, unlessFailed(then, described -> {
            Partition partition = new Partition(topic, 0, described.id());
            log.extent(partition, unlessFailed(then, extent -> {
                if (extent.start() == extent.end()) {
                    then.accept(Result.ok(Optional.of(new ControlState())));
                } else {
                    ControlLogReader reader = new ControlLogReader(extent, then);
                    LogScan.start(loop, log, partition, ControlRecord.FORMAT, extent.start(), reader);
                }
            }));
        }));
    }

    private static <T> Consumer<Result<T>> unlessFailed(
            Consumer<Result<Optional<ControlState>>> onFailed, Consumer<T> next) {
        return result -> {
            switch (result) {
                case Result.Ok<T>(T value) -> next.accept(value);
                case Result.Failed<T> failed -> onFailed.accept(Result.failed(failed.fault(), failed.detail()));
            }
        };
    }

    @Override
    public boolean onRecord(long offset, ControlRecord record) {
        switch (order.judge(offset, record)) {
            case HEADLESS, AFTER_A_LOSS -> answer(Result.ok(Optional.empty()));
            case IGNORED -> {}
            case COUNTS -> {
                if (record instanceof ControlRecord.Batch batch) {
                    batch.events().forEach(state::apply);
                }
            }
        }
        return !hasAnswered;
    }

    @Override
    public boolean onProgress(long nextOffset, long presentEnd) {
        if (nextOffset >= Math.min(endOffset, presentEnd)) {
            answer(Result.ok(Optional.of(state)));
        }
        return !hasAnswered;
    }

    /** The caller can say why, and begin again. */
    @Override
    public boolean onFailure(Result.Failed<?> failed) {
        answer(Result.failed(failed.fault(), failed.detail()));
        return false;
    }

    @Override
    public void onTrimmed() {
        answer(Result.failed(Result.Fault.UNAVAILABLE, "it changed as it was read"));
    }

    private void answer(Result<Optional<ControlState>> result) {
        hasAnswered = true;
        then.accept(result);
    }
}
