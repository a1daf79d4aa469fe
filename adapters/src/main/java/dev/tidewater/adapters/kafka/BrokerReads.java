package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * The reads bound for one broker. Reads at the end of their partitions share one long poll. A poll cannot be joined or
 * cut short once it is sent, so two rules keep a quiet partition from delaying a busy one:
 *
 * <ul>
 *   <li>After a poll, the next is held for a moment until the partitions just answered have been asked for again.
 *       Under steady load that makes one request a round, at the engine's pace.
 *   <li>A read that misses the poll, or is behind the end, goes at once on a connection that never waits. If it finds
 *       nothing it tries again every few milliseconds, until the poll returns and it can join the next.
 * </ul>
 */
final class BrokerReads {
    private static final int POLL_MILLIS = 100;
    private static final long HOLD_MILLIS = 8;
    private static final long RETRY_MILLIS = 5;

    /** A read of a quiet partition stays in the polls of busy ones for this long before it is answered as empty. */
    private static final long PATIENCE_MILLIS = 500;

    private static final long NOT_HELD = -1;

    private record Read(
            Leader leader,
            long offset,
            OptionalInt epoch,
            int maxBytes,
            long madeMillis,
            long dueMillis,
            Consumer<Result<Records>> then) {
        Partition partition() {
            return leader.partition();
        }

        Read dueAt(long millis) {
            return new Read(leader, offset, epoch, maxBytes, madeMillis, millis, then);
        }
    }

    private final Endpoint broker;
    private final Offsets offsets;
    private final ReadEpochs epochs;
    private final Connections connections;
    private final Timers timers;
    private final Deque<Read> waiting = new ArrayDeque<>();

    /** How far each partition could be read when last seen. */
    private final Map<Partition, Long> stableEnds = new HashMap<>();

    /** The partitions that the last poll answered and that have not been asked for again. */
    private final Set<Partition> expected = new HashSet<>();

    private long heldSinceMillis = NOT_HELD;

    BrokerReads(Endpoint broker, Offsets offsets, ReadEpochs epochs, Connections connections, Timers timers) {
        this.broker = broker;
        this.offsets = offsets;
        this.epochs = epochs;
        this.connections = connections;
        this.timers = timers;
    }

    void add(Leader leader, long offset, OptionalInt epoch, int maxBytes, Consumer<Result<Records>> then) {
        long now = timers.nowMillis();
        waiting.add(new Read(leader, offset, epoch, maxBytes, now, now, then));
        expected.remove(leader.partition());
    }

    void dispatch() {
        if (waiting.isEmpty()) {
            return;
        }
        long now = timers.nowMillis();
        boolean holding = connections.isFree(broker, Lane.POLL) && !pollUnlessHeld(now);
        if (connections.isFree(broker, Lane.READ)) {
            Predicate<Read> unpolled = read -> !(holding && isAtEnd(read));
            send(Lane.READ, 0, unpolled.and(read -> read.dueMillis() <= now));
            waiting.stream().filter(read -> read.dueMillis() > now).forEach(read -> timers.wakeBy(read.dueMillis()));
        }
    }

    private boolean pollUnlessHeld(long now) {
        if (waiting.stream().noneMatch(this::isAtEnd)) {
            return false;
        }
        if (heldSinceMillis == NOT_HELD) {
            heldSinceMillis = now;
        }
        if (!expected.isEmpty() && now < heldSinceMillis + HOLD_MILLIS) {
            timers.wakeBy(heldSinceMillis + HOLD_MILLIS);
            return false;
        }
        heldSinceMillis = NOT_HELD;
        expected.clear();
        send(Lane.POLL, POLL_MILLIS, this::isAtEnd);
        return true;
    }

    private boolean isAtEnd(Read read) {
        return read.offset() >= stableEnds.getOrDefault(read.partition(), Long.MAX_VALUE);
    }

    private void send(Lane lane, int waitMillis, Predicate<Read> eligible) {
        Fetch fetch = new Fetch();
        List<Read> sent = new ArrayList<>();
        for (int left = waiting.size(); left > 0; left--) {
            Read read = waiting.remove();
            boolean fits =
                    eligible.test(read) && fetch.add(read.leader(), read.offset(), read.maxBytes(), epochOf(read));
            (fits ? sent : waiting).add(read);
        }
        if (sent.isEmpty()) {
            return;
        }
        fetch.send(connections, broker, lane, IsolationLevel.READ_COMMITTED, waitMillis, result -> {
            switch (result) {
                case Result.Ok<FetchResponse> ok -> receive(lane, sent, ok.value());
                case Result.Failed<FetchResponse> failed -> {
                    // Those that wait for this broker would only fail in their turn, seconds later.
                    sent.addAll(waiting);
                    waiting.clear();
                    sent.forEach(read -> read.then().accept(Result.failed(failed.fault(), failed.detail())));
                }
            }
        });
    }

    private Optional<Integer> epochOf(Read read) {
        return read.epoch().isPresent()
                ? Optional.of(read.epoch().getAsInt()).filter(epoch -> epoch != Records.NO_EPOCH)
                : epochs.before(read.leader(), read.offset());
    }

    private void receive(Lane lane, List<Read> sent, FetchResponse response) {
        List<Result<Records>> results = new ArrayList<>();
        List<Read> inRange = new ArrayList<>();
        int empty = 0;
        for (Read read : sent) {
            PartitionData share = Fetch.share(read.leader(), response);
            if (share.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                offsets.explainOutOfRange(read.leader().partitionWithId(), read.offset(), read.then());
            } else {
                inRange.add(read);
                results.add(decode(read, share));
                empty += isEmpty(read, results.getLast()) ? 1 : 0;
            }
        }
        boolean allEmpty = empty == sent.size();
        // Latecomers are taken into one more poll first. Otherwise two groups could take turns missing it for ever.
        boolean quiet = allEmpty && lane == Lane.POLL && waiting.stream().noneMatch(this::isAtEnd);
        long now = timers.nowMillis();
        for (int index = inRange.size() - 1; index >= 0; index--) {
            Read read = inRange.get(index);
            Result<Records> result = results.get(index);
            boolean waitedEnough = quiet || now - read.madeMillis() > PATIENCE_MILLIS;
            boolean crowdedOut = !allEmpty && !isAtEnd(read);
            if (isEmpty(read, result) && (crowdedOut || !waitedEnough)) {
                // To the front: only a response's first batch may exceed its limit.
                waiting.addFirst(read.dueAt(crowdedOut ? now : now + RETRY_MILLIS));
            } else {
                read.then().accept(result);
                if (lane == Lane.POLL) {
                    expected.add(read.partition());
                }
            }
        }
    }

    private Result<Records> decode(Read read, PartitionData share) {
        Errors error = Errors.forCode(share.errorCode());
        if (error != Errors.NONE) {
            return Answers.failure("read " + read.partition(), error);
        }
        if (FetchResponse.isDivergingEpoch(share)) {
            epochs.forget(read.leader());
            return Result.failed(
                    Result.Fault.TRUNCATED,
                    read.partition() + " was cut back to offset "
                            + share.divergingEpoch().endOffset() + " after it had been read up to " + read.offset());
        }
        stableEnds.put(read.partition(), share.lastStableOffset());
        Result<Records> result = FetchedRecords.decode(read.partition(), share, read.offset(), read.maxBytes());
        if (result instanceof Result.Ok<Records>(Records records)) {
            epochs.remember(read.leader(), records.nextOffset(), share);
        }
        return result;
    }

    private static boolean isEmpty(Read read, Result<Records> result) {
        return result instanceof Result.Ok<Records>(Records records) && records.nextOffset() == read.offset();
    }
}
