package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import java.util.function.Consumer;

/** Reads the control log once, to its present end, and writes nothing. A log that is damaged reads as an empty one. */
public final class ControlLogReader implements LogScan.Visitor<ControlRecord> {
    private final ControlState state = new ControlState();
    private final RecordOrder order;
    private final long endOffset;
    private final Consumer<Result<ControlState>> then;
    private boolean hasAnswered;

    private ControlLogReader(Log.Extent extent, Consumer<Result<ControlState>> then) {
        this.order = new RecordOrder(extent.start());
        this.endOffset = extent.end();
        this.then = then;
    }

    public static void read(Loop loop, Log log, String topic, Consumer<Result<ControlState>> then) {
        log.describeTopic(topic, unlessFailed(then, described -> {
            Partition partition = new Partition(topic, 0, described.id());
            log.extent(partition, unlessFailed(then, extent -> {
                if (extent.start() == extent.end()) {
                    then.accept(Result.ok(new ControlState()));
                } else {
                    ControlLogReader reader = new ControlLogReader(extent, then);
                    LogScan.start(loop, log, partition, ControlRecord.FORMAT, extent.start(), reader);
                }
            }));
        }));
    }

    private static <T> Consumer<Result<T>> unlessFailed(Consumer<Result<ControlState>> onFailed, Consumer<T> next) {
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
            case HEADLESS, AFTER_A_LOSS -> answer(Result.ok(new ControlState()));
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
            answer(Result.ok(state));
        }
        return !hasAnswered;
    }

    @Override
    public boolean onRecreated() {
        onTrimmed();
        return false;
    }

    @Override
    public void onTrimmed() {
        answer(Result.failed(Result.Fault.UNAVAILABLE, "it changed as it was read"));
    }

    private void answer(Result<ControlState> result) {
        hasAnswered = true;
        then.accept(result);
    }
}
