package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Result.Done;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Finds out whether a topic keeps its senders waiting while its readers are answered at once. A partition may wait for a follower, have too few
 * replicas in sync, or be out of reach. A sender's other partitions wait behind such a one, so the whole topic is looked at.
 */
final class ReplicationChecks {
    /** Well within what an idle watermark allows for clocks that differ, so no record that was sent since can be late. */
    private static final long FRESH_MILLIS = 500;

    private static final long PATIENCE_MILLIS = 1_000;
    private static final long RETRY_MILLIS = 50;

    private record Waiter(long askedMillis, Consumer<Result<Done>> then) {}

    private static final class Topic {
        final List<Waiter> waiters = new ArrayList<>();
        final List<Consumer<Result<Long>>> timings = new ArrayList<>();

        /** All that its leaders had taken by then has been replicated. */
        long replicatedMillis = Long.MIN_VALUE;

        boolean surveying;
    }

    private final Routes routes;
    private final InSyncReplicas inSync;
    private final Timers timers;
    private final SharedRequests<Long, Long> highWatermarks;
    private final SharedRequests<Long, Long> logEnds;
    private final Map<String, Topic> topics = new HashMap<>();

    ReplicationChecks(
            Routes routes,
            InSyncReplicas inSync,
            Timers timers,
            SharedRequests<Long, Long> highWatermarks,
            SharedRequests<Long, Long> logEnds) {
        this.routes = routes;
        this.inSync = inSync;
        this.timers = timers;
        this.highWatermarks = highWatermarks;
        this.logEnds = logEnds;
    }

    void check(String name, int partitions, Consumer<Result<Done>> then) {
        Topic topic = topics.computeIfAbsent(name, _ -> new Topic());
        topic.waiters.add(new Waiter(timers.nowMillis(), then));
        serve(name, partitions, topic);
    }

    /** The longest wait that the next survey to end has seen. */
    void time(String name, int partitions, Consumer<Result<Long>> then) {
        Topic topic = topics.computeIfAbsent(name, _ -> new Topic());
        topic.timings.add(then);
        serve(name, partitions, topic);
    }

    private void serve(String name, int partitions, Topic topic) {
        while (!topic.waiters.isEmpty()
                && topic.waiters.getFirst().askedMillis() - FRESH_MILLIS <= topic.replicatedMillis) {
            topic.waiters.removeFirst().then().accept(Answers.DONE);
        }
        if ((topic.waiters.isEmpty() && topic.timings.isEmpty()) || topic.surveying) {
            return;
        }
        topic.surveying = true;
        long startMillis = timers.nowMillis();
        AllOf<Long> survey = new AllOf<>(partitions + 1, result -> {
            topic.surveying = false;
            List<Consumer<Result<Long>>> timings = List.copyOf(topic.timings);
            topic.timings.clear();
            timings.forEach(timing -> timing.accept(result.map(Collections::max)));
            if (result instanceof Result.Ok) {
                topic.replicatedMillis = startMillis;
                serve(name, partitions, topic);
            } else {
                List<Waiter> failed = List.copyOf(topic.waiters);
                topic.waiters.clear();
                failed.forEach(waiter -> waiter.then().accept(result.map(_ -> Done.DONE)));
            }
        });
        for (int index = 0; index < partitions; index++) {
            timeWrites(new Partition(name, index), startMillis, survey.part(index));
        }
        Consumer<Result<Long>> replicas = survey.part(partitions);
        inSync.check(name, result -> replicas.accept(result.map(_ -> 0L)));
    }

    /** It asks again for a while, since an orderly change of leader fails a question too, and keeps no sender waiting. */
    private void timeWrites(Partition partition, long startMillis, Consumer<Result<Long>> then) {
        Consumer<Result<Long>> attempt = result -> {
            if (result instanceof Result.Failed<Long> failed && failed.fault() != Result.Fault.UNAVAILABLE) {
                // No sender waits for a partition that is not there, such as one that has only been announced.
                then.accept(Result.ok(0L));
            } else if (result instanceof Result.Failed && timers.nowMillis() - startMillis < PATIENCE_MILLIS) {
                timers.after(RETRY_MILLIS, () -> timeWrites(partition, startMillis, then));
            } else {
                then.accept(result);
            }
        };
        Consumer<Leader> ask = leader ->
                askEnd(logEnds, leader, attempt, end -> awaitReplication(leader, end, timers.nowMillis(), 0, attempt));
        routes.find(partition, Answers.onOk(attempt, ask));
    }

    /** @param waitedMillis for how long the end is known not to have been replicated, however slow the answers are */
    private void awaitReplication(
            Leader leader, long end, long sinceMillis, long waitedMillis, Consumer<Result<Long>> then) {
        long askedAfterMillis = timers.nowMillis() - sinceMillis;
        askEnd(highWatermarks, leader, then, replicated -> {
            if (replicated >= end) {
                then.accept(Result.ok(waitedMillis));
            } else if (timers.nowMillis() - sinceMillis < PATIENCE_MILLIS) {
                timers.after(RETRY_MILLIS, () -> awaitReplication(leader, end, sinceMillis, askedAfterMillis, then));
            } else {
                then.accept(Answers.unavailable(leader.partition() + " has records that still wait for a follower"));
            }
        });
    }

    private void askEnd(
            SharedRequests<Long, Long> queries, Leader leader, Consumer<Result<Long>> then, Consumer<Long> next) {
        queries.add(leader, ListOffsetsRequest.LATEST_TIMESTAMP, routes.watching(Answers.onOk(then, next)));
    }
}
