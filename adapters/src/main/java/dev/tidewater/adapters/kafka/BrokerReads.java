package dev.tidewater.adapters.kafka;

import dev.tidewater.adapters.kafka.FetchedRecords.Wanted;
import dev.tidewater.adapters.kafka.Unpackers.Kind;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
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
 *
 * <p>A backlog delays nothing else by much. Its reads take only a part of each request, and are not sent while its {@link
 * Unpackers} are behind.
 */
final class BrokerReads {
    private static final int POLL_MILLIS = 100;
    private static final long HOLD_MILLIS = 8;
    private static final long RETRY_MILLIS = 5;

    /** A read of a quiet partition stays in the polls of busy ones for this long before it is answered as empty. */
    private static final long PATIENCE_MILLIS = 500;

    private static final long NOT_HELD = -1;

    /** How much of one request may be for backlogs, unless a single read is larger. */
    private static final int BACKLOG_BYTES = 4 << 20;

    /** Kafka's default limit on a batch, and a little more. */
    private static final int USUAL_LARGEST_BATCH_BYTES = (1 << 20) + 1024;

    private static final int MAX_SEQUELS = 8192;

    private record Place(Partition partition, long offset) {}

    /** What a read that stopped short of the end has learnt for the one that follows on. */
    private record Sequel(int fetchBytes, boolean deep) {}

    private record Read(
            Leader leader,
            long offset,
            OptionalInt epoch,
            int maxBytes,
            int fetchBytes,
            Kind kind,
            long madeMillis,
            long dueMillis,
            Consumer<Result<Records>> then) {
        Partition partition() {
            return leader.partition();
        }

        Read dueAt(long millis) {
            return new Read(leader, offset, epoch, maxBytes, fetchBytes, kind, madeMillis, millis, then);
        }

        /** Its next batch may be larger than it asked for. */
        Read crowdedOutAt(long millis) {
            int more = Math.max(fetchBytes, USUAL_LARGEST_BATCH_BYTES);
            return new Read(leader, offset, epoch, maxBytes, more, kind, madeMillis, millis, then);
        }
    }

    private final Endpoint broker;
    private final Offsets offsets;
    private final ReadEpochs epochs;
    private final Connections connections;
    private final Timers timers;
    private final Unpackers unpackers;
    private final Deque<Read> waiting = new ArrayDeque<>();
    private final SequencedMap<Place, Sequel> sequels = new LinkedHashMap<>();

    /** How far each partition could be read when last seen. */
    private final Map<Partition, Long> stableEnds = new HashMap<>();

    /** The partitions that the last poll answered and that have not been asked for again. */
    private final Set<Partition> expected = new HashSet<>();

    private long heldSinceMillis = NOT_HELD;

    BrokerReads(
            Endpoint broker,
            Offsets offsets,
            ReadEpochs epochs,
            Connections connections,
            Timers timers,
            Unpackers unpackers) {
        this.broker = broker;
        this.offsets = offsets;
        this.epochs = epochs;
        this.connections = connections;
        this.timers = timers;
        this.unpackers = unpackers;
    }

    void add(Leader leader, long offset, OptionalInt epoch, int maxBytes, Consumer<Result<Records>> then) {
        long now = timers.nowMillis();
        Sequel sequel = sequels.remove(new Place(leader.partition(), offset));
        Kind kind = epoch.isEmpty() ? Kind.LOG : sequel == null ? Kind.FRESH : Kind.BACKLOG;
        int fetchBytes = sequel != null ? sequel.fetchBytes() : maxBytes;
        boolean deep = sequel != null && sequel.deep();
        waiting.add(new Read(leader, offset, epoch, maxBytes, fetchBytes, deep ? Kind.DEEP : kind, now, now, then));
        expected.remove(leader.partition());
    }

    void dispatch() {
        if (waiting.isEmpty()) {
            return;
        }
        long now = timers.nowMillis();
        boolean holding = connections.isFree(broker, Lane.POLL) && !pollUnlessHeld(now);
        if (!waiting.isEmpty() && connections.isFree(broker, Lane.READ)) {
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
        long allowedBytes = 0;
        long backlogBytes = 0;
        for (int left = waiting.size(); left > 0; left--) {
            Read read = waiting.remove();
            boolean behind = read.kind() == Kind.BACKLOG || read.kind() == Kind.DEEP;
            boolean fits = eligible.test(read)
                    && unpackers.hasRoom(read.kind())
                    && !(behind && backlogBytes >= BACKLOG_BYTES)
                    && fetch.add(read.leader(), read.offset(), read.fetchBytes(), epochOf(read));
            (fits ? sent : waiting).add(read);
            allowedBytes += fits ? read.maxBytes() : 0;
            backlogBytes += fits && behind ? read.fetchBytes() : 0;
        }
        if (sent.isEmpty()) {
            return;
        }
        // Reads may fetch more than they can keep. This keeps the responses of many brokers near their readers'
        // budgets.
        fetch.atMost(Math.max(allowedBytes, BACKLOG_BYTES));
        long visit = connections.visits().current(broker);
        fetch.send(connections, broker, lane, IsolationLevel.READ_COMMITTED, waitMillis, result -> {
            switch (result) {
                case Result.Ok<FetchResponse> ok ->
                    receive(lane, sent, ok.value(), connections.visits().ofAnswer(broker, visit));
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

    private void receive(Lane lane, List<Read> sent, FetchResponse response, long visit) {
        List<Read> empty = new ArrayList<>();
        for (Read read : sent) {
            PartitionData share = Fetch.share(read.leader(), response);
            if (share.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                offsets.explainOutOfRange(read.leader().partitionWithId(), read.offset(), read.then());
                continue;
            }
            Optional<Result<Records>> failure = failureOf(read, share);
            if (failure.isPresent()) {
                read.then().accept(failure.get());
            } else {
                stableEnds.put(read.partition(), share.lastStableOffset());
                if (!FetchedRecords.hasWholeBatch(share)) {
                    empty.add(read);
                    continue;
                }
                unpack(read, share, visit);
            }
            expectAgain(lane, read);
        }
        boolean allEmpty = empty.size() == sent.size();
        // Latecomers are taken into one more poll first. Otherwise two groups could take turns missing it for ever.
        boolean quiet = allEmpty && lane == Lane.POLL && waiting.stream().noneMatch(this::isAtEnd);
        long now = timers.nowMillis();
        for (Read read : empty.reversed()) {
            boolean waitedEnough = quiet || now - read.madeMillis() > PATIENCE_MILLIS;
            boolean crowdedOut = !allEmpty && !isAtEnd(read);
            if (crowdedOut || !waitedEnough) {
                // To the front: only a response's first batch may exceed its limit.
                waiting.addFirst(crowdedOut ? read.crowdedOutAt(now) : read.dueAt(now + RETRY_MILLIS));
            } else {
                PartitionData share = Fetch.share(read.leader(), response);
                Records none = sealed(FetchedRecords.none(read.offset(), share.highWatermark()), read, visit);
                offsets.confirmEmptiness(
                        read.leader(),
                        read.offset(),
                        share.lastStableOffset(),
                        result -> read.then().accept(result.map(_ -> none)));
                expectAgain(lane, read);
            }
        }
    }

    private void expectAgain(Lane lane, Read read) {
        if (lane == Lane.POLL) {
            expected.add(read.partition());
        }
    }

    private Optional<Result<Records>> failureOf(Read read, PartitionData share) {
        Errors error = Errors.forCode(share.errorCode());
        if (error != Errors.NONE) {
            return Optional.of(Answers.failure("read " + read.partition(), error));
        }
        if (FetchResponse.isDivergingEpoch(share)) {
            epochs.forget(read.leader());
            return Optional.of(Result.failed(
                    Result.Fault.TRUNCATED,
                    read.partition() + " was cut back to offset "
                            + share.divergingEpoch().endOffset() + " after it had been read up to " + read.offset()));
        }
        return Optional.empty();
    }

    private void unpack(Read read, PartitionData share, long visit) {
        long stableEnd = share.lastStableOffset();
        Wanted wanted = new Wanted(
                read.partition(), read.offset(), read.maxBytes(), read.epoch().isPresent());
        unpackers.unpack(read.kind(), wanted, share, decoded -> {
            if (decoded.result() instanceof Result.Ok<Records>(Records records)) {
                epochs.remember(read.leader(), records);
                if (records.nextOffset() < stableEnd) {
                    sequels.put(
                            new Place(read.partition(), records.nextOffset()),
                            new Sequel(decoded.fetchBytes(), decoded.deep()));
                    if (sequels.size() > MAX_SEQUELS) {
                        sequels.pollFirstEntry();
                    }
                }
            }
            read.then().accept(decoded.result().map(records -> sealed(records, read, visit)));
        });
    }

    private static Records sealed(Records records, Read read, long visit) {
        return records.servedIn(read.leader().epoch())
                .withSeal(
                        visit == Visits.NONE
                                ? Records.Seal.NONE
                                : new Records.Seal(visit, records.seal().lastBatch()));
    }
}
