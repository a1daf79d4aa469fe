package dev.tidewater.engine.time.ticks;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the last record of a job's topic of ticks. */
public final class LastTick {
    private final Log log;
    private final Partition ticks;
    private long knownEnd = -1;

    public LastTick(Log log, Partition ticks) {
        this.log = log;
        this.ticks = ticks;
    }

    /** The answer is empty if the topic does not end in a tick, or has not changed since the last answer. */
    public void readIfNew(Consumer<Optional<Tick>> then, Consumer<String> onFailure) {
        log.estimateExtent(ticks, extent -> {
            switch (extent) {
                case Result.Failed<Log.Extent> failed -> onFailure.accept(failed.detail());
                case Result.Ok<Log.Extent>(Log.Extent found)
                when found.end() == found.start() || found.end() == knownEnd -> then.accept(Optional.empty());
                case Result.Ok<Log.Extent>(Log.Extent found) -> readBefore(found.end(), then, onFailure);
            }
        });
    }

    private void readBefore(long end, Consumer<Optional<Tick>> then, Consumer<String> onFailure) {
        log.read(ticks, end - 1, 1, read -> {
            switch (read) {
                case Result.Failed<Records> failed
                when failed.fault() == Result.Fault.UNAVAILABLE -> onFailure.accept(failed.detail());
                case Result.Ok<Records>(Records records)
                when records.count() > 0 -> {
                    knownEnd = end;
                    then.accept(Tick.at(records, 0));
                }
                case Result.Failed<Records> _, Result.Ok<Records> _ -> then.accept(Optional.empty());
            }
        });
    }
}
