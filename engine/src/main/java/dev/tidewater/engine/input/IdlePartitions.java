package dev.tidewater.engine.input;

import dev.tidewater.engine.input.InputQueue.IdleClaim;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Layout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Lets the clock move an idle partition's watermark only once its end is confirmed. An empty read proves nothing, since a
 * deposed leader gives those while its successor takes records, which would then all be late.
 */
final class IdlePartitions {
    private final Log log;
    private final Runnable onAnswer;
    private final BitSet asking = new BitSet();

    IdlePartitions(Log log, Runnable onAnswer) {
        this.log = log;
        this.onAnswer = onAnswer;
    }

    /** Is called after each read. The claims are taken before the question, so its answer is newer than their times. */
    void confirm(Layout layout, int partition, List<InputQueue> queues) {
        if (asking.get(partition)) {
            return;
        }
        List<IdleClaim> claims = new ArrayList<>();
        for (InputQueue queue : queues) {
            queue.takeIdleClaim().ifPresent(claims::add);
        }
        if (claims.isEmpty()) {
            return;
        }
        asking.set(partition);
        log.extent(layout.source(partition), extent -> {
            asking.clear(partition);
            claims.forEach(claim -> settle(claim, extent));
            onAnswer.run();
        });
    }

    private static void settle(IdleClaim claim, Result<Log.Extent> answer) {
        InputQueue queue = claim.queue();
        queue.idleProblem = "";
        switch (answer) {
            case Result.Ok<Log.Extent>(Log.Extent extent) -> {
                if (extent.end() <= claim.offset()) {
                    queue.raiseWatermark(claim.watermark());
                }
            }
            case Result.Failed<Log.Extent> failed -> {
                if (queue.readOffset() == claim.offset()) {
                    queue.idleProblem = "its input seems idle, but event time waits until that is certain: "
                            + failed.detail() + ". Check the brokers, and that this worker can reach all of them";
                }
            }
        }
    }
}
