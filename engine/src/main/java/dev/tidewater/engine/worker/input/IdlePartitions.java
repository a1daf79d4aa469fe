package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputQueue.IdleClaim;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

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
    private final Set<Integer> asking = new HashSet<>();
    private final Map<String, FollowerWatch> watches = new HashMap<>();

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
            if (read instanceof Result.Failed) {
                queue.onOutage(loop.jobNanos());
            } else if (nowNanos - queue.answeredNanos > patienceNanos(roundNanos)) {
                queue.onInterruption(loop.jobNanos());
            }
            queue.openedJobNanos = Math.min(queue.openedJobNanos, loop.jobNanos() - (nowNanos - queue.answeredNanos));
            queue.answeredNanos = nowNanos;
        }
    }

    /** Is called after each read. The claims are taken before the question, so its answer is newer than their times. */
    void confirm(JobTopology layout, int partition, List<InputQueue> queues, long roundNanos) {
        int partitions = layout.inputs().get(layout.stageOf(partition)).topicPartitions();
        FollowerWatch watch =
                watches.computeIfAbsent(layout.source(partition).topic(), topic -> new FollowerWatch(loop, log, topic));
        if (queues.stream().anyMatch(InputQueue::isGoingIdle)) {
            watch.keepUp(partitions, patienceNanos(roundNanos));
        }
        queues.forEach(queue -> heed(watch, queue, roundNanos));
        if (asking.contains(partition)) {
            return;
        }
        List<IdleClaim> claims = new ArrayList<>();
        for (InputQueue queue : queues) {
            queue.takeIdleClaim().ifPresent(claims::add);
        }
        if (claims.isEmpty()) {
            return;
        }
        asking.add(partition);
        long askedNanos = loop.nanos();
        long stalls = watch.stalls();
        log.idleExtent(layout.source(partition), partitions, extent -> {
            asking.remove(partition);
            if (extent instanceof Result.Failed || loop.nanos() - askedNanos > SLOW_NANOS) {
                claims.forEach(this::onUnconfirmed);
            }
            if (watch.stalls() == stalls) {
                claims.forEach(claim -> settle(claim, extent, watch.delayMillis()));
            }
            onAnswer.run();
        });
    }

    /** A claim with no watermark only asks whether a slow write is over, and must not make that cost the whole wait. */
    private void onUnconfirmed(IdleClaim claim) {
        if (claim.watermark() == WatermarkRule.NONE) {
            claim.queue().onSlowWrite(loop.jobNanos());
        } else {
            claim.queue().onOutage(loop.jobNanos());
        }
    }

    /** A longer time between two answers is an interruption. */
    private static long patienceNanos(long roundNanos) {
        return SLOW_NANOS + 2 * roundNanos;
    }

    private void heed(FollowerWatch watch, InputQueue queue, long roundNanos) {
        boolean isNews = queue.stallsHeeded != watch.stalls();
        queue.stallsHeeded = watch.stalls();
        if (isNews
                && watch.hasStalledWithin(
                        patienceNanos(roundNanos) + log.reconnectTime().toNanos())) {
            if (queue.isGoingIdle()) {
                queue.idleProblem = Optional.of(describeWait(queue, watch.lastStall()));
            }
            queue.onSlowWrite(loop.jobNanos());
        }
    }

    private static void settle(IdleClaim claim, Result<Log.Extent> answer, long delayMillis) {
        InputQueue queue = claim.queue();
        queue.idleProblem = Optional.empty();
        switch (answer) {
            case Result.Ok<Log.Extent>(Log.Extent extent) -> {
                if (extent.end() <= claim.offset() && claim.watermark() > WatermarkRule.NONE + delayMillis) {
                    queue.raiseIdleWatermark(claim.watermark() - delayMillis);
                }
            }
            case Result.Failed<Log.Extent> failed -> {
                if (queue.readOffset() == claim.offset()) {
                    queue.idleProblem = Optional.of(describeWait(queue, failed.detail()));
                }
            }
        }
    }

    private static Problem describeWait(InputQueue queue, String why) {
        return TimeProblem.IDLENESS_UNCONFIRMED.of(
                queue.topic(),
                "its input seems idle, but event time waits until that is certain: " + why
                        + ". Check the brokers, and that this worker can reach all of them");
    }
}
