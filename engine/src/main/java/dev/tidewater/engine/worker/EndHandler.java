package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Tells the leader of a job that is to end whether some ranges are done. It says so only once all that they have emitted is published. */
record EndHandler(TaskContext taskContext, Map<Epoch, RangeTask> ranges) {
    void serve(Request.CheckEnd check, Consumer<Response> reply) {
        List<RangeProcessor> done = check.epochs().stream()
                .flatMap(epoch -> Optional.ofNullable(ranges.get(epoch)).stream())
                .filter(range -> hasReached(range, check.ends()))
                .flatMap(range -> range.whileOpen().stream())
                .filter(open -> open.hasNothingLeftUpTo(check.watermark()))
                .toList();
        if (done.size() < check.epochs().size()) {
            reply.accept(new Response.Declined("a range is not done"));
            return;
        }
        long watermark = done.stream()
                .mapToLong(open -> open.marks().firedThrough())
                .min()
                .orElse(check.watermark());
        Committer committer = taskContext.committer();
        // The term stops following the outputs that a range had inherited, once that range is retired.
        Runnable answer = () -> reply.accept(
                ranges.keySet().containsAll(check.epochs())
                        ? new Response.AtEnd(watermark)
                        : new Response.Declined("a range has moved on"));
        committer.checkFence(() -> committer.outputs().whenPublished(answer));
    }

    private boolean hasReached(RangeTask range, List<Long> ends) {
        return range.status()
                .filter(status -> status.hasReached(
                        id -> ends.get(taskContext.inputs().layout().locate(id).index())))
                .isPresent();
    }
}
