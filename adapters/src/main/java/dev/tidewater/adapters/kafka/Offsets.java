package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Finds the ends of partitions.
 *
 * <p>A new leader's high watermark trails its predecessor's until its followers have fetched. A Fetch response reports
 * it all the same, but ListOffsets fails until it has caught up, so every decision about an end is made here.
 * A deposed leader answers both, so an end counts only after a {@link LeaderCheck}.
 */
final class Offsets {
    private final Routes routes;
    private final BrokerViews views;
    private final LeaderCheck leaderCheck;
    private final SharedRequests<Long, Long> queries;
    private final SharedRequests<Long, Long> logEnds;
    private final SharedRequests<Long, Long> stableEnds;
    private final SharedRequests<Integer, Long> epochEnds;
    private final ReplicationChecks replication;

    /** For {@link #confirmPosition}, which has a lane of its own. */
    private final BrokerViews watchViews;

    private final LeaderCheck watchCheck;
    private final SharedRequests<Long, Long> watchedEnds;

    Offsets(Routes routes, Connections connections, InSyncReplicas inSync, Timers timers) {
        this.routes = routes;
        this.views = new BrokerViews(connections, Lane.QUERY, timers);
        this.leaderCheck = new LeaderCheck(views::ask);
        this.queries = new SharedRequests<>(new OffsetQueries(
                connections, Lane.QUERY, ListOffsetsRequest.CONSUMER_REPLICA_ID, IsolationLevel.READ_UNCOMMITTED));
        this.logEnds = new SharedRequests<>(new OffsetQueries(
                connections, Lane.QUERY, ListOffsetsRequest.DEBUGGING_REPLICA_ID, IsolationLevel.READ_UNCOMMITTED));
        this.stableEnds = new SharedRequests<>(new OffsetQueries(
                connections, Lane.QUERY, ListOffsetsRequest.CONSUMER_REPLICA_ID, IsolationLevel.READ_COMMITTED));
        this.epochEnds = new SharedRequests<>(new EpochEnds(connections));
        this.replication = new ReplicationChecks(routes, inSync, timers, queries, logEnds);
        this.watchViews = new BrokerViews(connections, Lane.WATCH, timers);
        this.watchCheck = new LeaderCheck(watchViews::ask);
        this.watchedEnds = new SharedRequests<>(new OffsetQueries(
                connections, Lane.WATCH, ListOffsetsRequest.CONSUMER_REPLICA_ID, IsolationLevel.READ_UNCOMMITTED));
    }

    void dispatch() {
        views.dispatch();
        queries.dispatch();
        logEnds.dispatch();
        stableEnds.dispatch();
        epochEnds.dispatch();
        watchViews.dispatch();
        watchedEnds.dispatch();
    }

    void extent(Partition partition, Consumer<Result<Log.Extent>> then) {
        routes.find(partition, Answers.onOk(then, leader -> confirmedExtentAt(leader, routes.watching(then))));
    }

    void confirmEnd(Partition partition, Consumer<Result<Long>> then) {
        routes.find(partition, Answers.onOk(then, leader -> end(leader, routes.watching(then))));
    }

    void confirmPosition(Partition partition, Consumer<Result<Position>> then) {
        routes.find(
                partition,
                Answers.onOk(
                        then,
                        leader -> confirmedEnd(
                                watchCheck,
                                watchedEnds,
                                leader,
                                routes.watching(end -> then.accept(end.map(leader::positionAt))))));
    }

    void findStableEnd(Partition partition, Consumer<Result<Long>> then) {
        routes.find(
                partition,
                Answers.onOk(then, leader -> confirmedEnd(leaderCheck, stableEnds, leader, routes.watching(then))));
    }

    void timeFollowers(String topic, int partitions, Consumer<Result<Long>> then) {
        replication.time(topic, partitions, then);
    }

    void idleExtent(Partition partition, int partitions, Consumer<Result<Log.Extent>> then) {
        replication.check(partition.topic(), partitions, Answers.onOk(then, _ -> extent(partition, then)));
    }

    void estimateExtent(Partition partition, Consumer<Result<Log.Extent>> then) {
        routes.find(partition, Answers.onOk(then, leader -> extentAt(leader, routes.watching(then))));
    }

    void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then) {
        Consumer<Result<Long>> answer =
                routes.watching(found -> then.accept(found.map(offset -> offset < 0 ? Long.MAX_VALUE : offset)));
        // Kafka gives negative times other meanings.
        routes.find(partition, Answers.onOk(then, leader -> queries.add(leader, Math.max(0, millis), answer)));
    }

    void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then) {
        AllOf<Position> ends = new AllOf<>(partitions, routes.watching(then));
        for (int index = 0; index < partitions; index++) {
            estimateEnd(new Partition(topic, index), ends.part(index));
        }
    }

    void estimateEnd(Partition partition, Consumer<Result<Position>> then) {
        routes.find(
                partition,
                Answers.onOk(
                        then,
                        leader -> queries.add(
                                leader,
                                ListOffsetsRequest.LATEST_TIMESTAMP,
                                end -> then.accept(end.map(leader::positionAt)))));
    }

    /** Every record that was acknowledged before this call is before the answer, in this leader's log. */
    void end(Leader leader, Consumer<Result<Long>> then) {
        confirmedEnd(leaderCheck, queries, leader, then);
    }

    private static void confirmedEnd(
            LeaderCheck check, SharedRequests<Long, Long> ends, Leader leader, Consumer<Result<Long>> then) {
        check.confirm(leader, Answers.onOk(then, _ -> ends.add(leader, ListOffsetsRequest.LATEST_TIMESTAMP, then)));
    }

    /** @see EpochEnds */
    void endOfEpoch(Leader leader, int epoch, Consumer<Result<Long>> then) {
        epochEnds.add(leader, epoch, then);
    }

    /**
     * Fails unless a fetch that brought no batch and no error shows that there is none. Before the end, that is so only on the broker's own
     * disk, where compaction may have left nothing. A read from tiered storage also ends like that if it is late, or over its quota.
     *
     * @param end as far as that fetch could have read
     */
    void confirmEmptiness(Leader leader, long offset, long end, Consumer<Result<Result.Done>> then) {
        if (offset >= end) {
            then.accept(Answers.DONE);
            return;
        }
        queries.add(
                leader,
                ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP,
                Answers.onOk(
                        then,
                        localStart -> then.accept(
                                0 <= localStart && localStart <= offset
                                        ? Answers.DONE
                                        : Answers.unavailable(
                                                leader.partition() + " gave nothing at offset " + offset
                                                        + ", which is in tiered storage. That is slow, or over remote.log.manager.fetch.max.bytes.per.second"))));
    }

    /** Answers a call that was told "out of range", which does not say on which side. */
    <T> void explainOutOfRange(Partition partition, long offset, Consumer<Result<T>> then) {
        Consumer<Result<Log.Extent>> explain = Answers.onOk(then, extent -> {
            String where = "offset " + offset + " of " + partition;
            if (offset < extent.start()) {
                then.accept(Result.failed(
                        Result.Fault.TRIMMED, where + " is deleted; the log starts at " + extent.start()));
            } else if (offset > extent.end()) {
                then.accept(
                        Answers.refused(where + " is past the end, " + extent.end() + "; was the topic made anew?"));
            } else {
                then.accept(Answers.unavailable(where + " was out of range a moment ago, while its leader changed"));
            }
        });
        // The broker that said so may be a deposed leader that does not know it yet.
        routes.findAfresh(
                partition, Answers.onOk(explain, leader -> confirmedExtentAt(leader, routes.watching(explain))));
    }

    private void confirmedExtentAt(Leader leader, Consumer<Result<Log.Extent>> then) {
        leaderCheck.confirm(leader, Answers.onOk(then, _ -> extentAt(leader, then)));
    }

    /** Asks for the start first, so that it cannot have overtaken the end. */
    void extentAt(Leader leader, Consumer<Result<Log.Extent>> then) {
        queries.add(
                leader,
                ListOffsetsRequest.EARLIEST_TIMESTAMP,
                Answers.onOk(
                        then,
                        start -> queries.add(
                                leader,
                                ListOffsetsRequest.LATEST_TIMESTAMP,
                                Answers.onOk(then, end -> then.accept(Result.ok(new Log.Extent(start, end)))))));
    }
}
