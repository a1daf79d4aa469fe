package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Result.Done;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds a lost tail that no leader epoch shows. When a broker may have restarted since a range last read, the range looks for the
 * last batch that it had. It does so after the new read, since the loss may have come at any time before that.
 */
final class Rechecks {
    private Rechecks() {}

    /** @param then runs at once if no range needs a check. A range whose check has failed will not take the records */
    static void after(
            Log log,
            Partition source,
            long fromOffset,
            Records records,
            List<InputQueue> queues,
            BiConsumer<InputQueue, Result.Failed<Records>> onFailure,
            Runnable then) {
        List<InputQueue> inDoubt = records.seal().visit() == 0
                ? List.of()
                : queues.stream()
                        .filter(queue ->
                                !queue.toRecheckFor(fromOffset, records).isEmpty())
                        .toList();
        if (inDoubt.isEmpty()) {
            then.run();
            return;
        }
        AllOf<Done> all = new AllOf<>(inDoubt.size(), _ -> then.run());
        for (int index = 0; index < inDoubt.size(); index++) {
            InputQueue queue = inDoubt.get(index);
            List<LeaderEpochEnd> ends = queue.toRecheckFor(fromOffset, records);
            Consumer<Result<Done>> done = all.part(index);
            recheck(log, source, ends, result -> {
                if (result instanceof Result.Failed<Done> failed) {
                    onFailure.accept(queue, new Result.Failed<>(failed.fault(), failed.detail()));
                } else {
                    queue.onRechecked(fromOffset, records, ends);
                }
                done.accept(Result.ok(Done.DONE));
            });
        }
    }

    private static void recheck(Log log, Partition source, List<LeaderEpochEnd> ends, Consumer<Result<Done>> then) {
        log.recheck(source, ends.getFirst().offset(), ends.getFirst().lastBatch(), result -> {
            if (result instanceof Result.Ok && ends.size() > 1) {
                recheck(log, source, ends.subList(1, ends.size()), then);
            } else {
                then.accept(result);
            }
        });
    }
}
