package dev.tidewater.engine.input;

import dev.tidewater.engine.input.InputQueue.IdleClaim;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Lets the clock move an idle partition's watermark only once its end is confirmed. An empty read proves nothing, since a
 * deposed leader gives those while its successor takes records, which would then all be late.
 *
 * <p>Time in which Kafka failed or was slow to answer does not count as quiet, since senders may be holding records back. Nor does
 * time in which they wait for a follower.
 */
final class IdlePartitions {
    private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    private final Loop loop;
    private final Log log;
    private final Runnable onAnswer;
    private final BitSet asking = new BitSet();

    IdlePartitions(Loop loop, Log log, Runnable onAnswer) {
        this.loop = loop;
        this.log = log;
        this.onAnswer = onAnswer;
    }

    /**
     * Is called before a read's answer is used.
     *
     * @param roundNanos the time between reads while all is well
     */
    void onAnswer(Result<?> read, List<InputQueue> queues, long roundNanos) {
        long nowNanos = loop.nanos();
        for (InputQueue queue : queues) {
            if (read instanceof Result.Failed || nowNanos - queue.answeredNanos > SLOW_NANOS + 2 * roundNanos) {
                queue.onInterruption(loop.jobNanos());
            }
            queue.answeredNanos = nowNanos;
        }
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
        long askedNanos = loop.nanos();
        int partitions = layout.inputs().get(layout.stageOf(partition)).partitions();
        log.idleExtent(layout.source(partition), partitions, extent -> {
            asking.clear(partition);
            if (extent instanceof Result.Failed || loop.nanos() - askedNanos > SLOW_NANOS) {
                claims.forEach(claim -> claim.queue().onInterruption(loop.jobNanos()));
            }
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
