package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;

/**
 * One search for a producer's last sequence: in the broker's producer state, or failing that in the batch headers from a
 * floor to the high watermark. It begins by confirming the leader. DescribeProducers cannot name a leader epoch, but the
 * requests before and after it name the same one, so the answer describes one leader's log or the search fails.
 */
final class ProducerSearch {
    private static final long REPLICATION_POLL_MILLIS = 5;

    /**
     * Kafka's default expiry. A replica that is rebuilt from a compacted log can briefly remember an expired producer by a
     * batch that was not its last. So state that is past the expiry is never believed, since any topic may have been compacted once.
     * On one that still is, nor is state of this age, since a longer expiry may have been set only lately.
     */
    private static final long MAX_STATE_AGE_MILLIS = Duration.ofDays(1).toMillis();

    private final SharedScans scans;
    private final Offsets offsets;
    private final SharedRequests<ProducerStates.Of, List<ProducerState>> states;
    private final OutputGuards guards;
    private final Timers timers;
    private final Leader leader;
    private final Partition partition;
    private final long producerId;
    private final Consumer<Result<ProducerTrace>> then;

    ProducerSearch(
            SharedScans scans,
            Offsets offsets,
            SharedRequests<ProducerStates.Of, List<ProducerState>> states,
            OutputGuards guards,
            Timers timers,
            Leader leader,
            long producerId,
            Consumer<Result<ProducerTrace>> then) {
        this.scans = scans;
        this.offsets = offsets;
        this.states = states;
        this.guards = guards;
        this.timers = timers;
        this.leader = leader;
        this.partition = leader.partition();
        this.producerId = producerId;
        this.then = then;
    }

    void start(Position floor, LongSupplier brokersMillis) {
        offsets.end(leader, Answers.onOk(then, offset -> {
            Position end = leader.positionAt(offset);
            describe(producers -> producers.stream()
                    .filter(state -> state.producerId() == producerId && state.lastSequence() >= 0)
                    .findFirst()
                    .ifPresentOrElse(
                            state -> weigh(state, brokersMillis.getAsLong() - state.lastTimestamp(), floor, end),
                            () -> scan(floor, end)));
        }));
    }

    private void weigh(ProducerState state, long ageMillis, Position floor, Position end) {
        ProducerTrace remembered = ProducerTrace.remembered(end, state.lastSequence());
        if (ageMillis < OutputGuards.MIN_EXPIRY_MILLIS) {
            answerOnceReplicated(remembered);
            return;
        }
        guards.findExpiry(leader.broker(), Answers.onOk(then, expiryMillis -> {
            if (ageMillis >= expiryMillis.orElse(0L)) {
                scan(floor, end);
                return;
            }
            if (ageMillis < MAX_STATE_AGE_MILLIS) {
                answerOnceReplicated(remembered);
                return;
            }
            guards.mayBeCompacted(leader.broker(), partition.topic(), Answers.onOk(then, compacted -> {
                if (compacted) {
                    scan(floor, end);
                } else {
                    answerOnceReplicated(remembered);
                }
            }));
        }));
    }

    private void describe(Consumer<List<ProducerState>> next) {
        states.add(leader, ProducerStates.Of.EVERY_PRODUCER, Answers.onOk(then, next));
    }

    /** Producer state covers batches that a new leader might lack. The end of the current epoch is the end of those too. */
    private void answerOnceReplicated(ProducerTrace trace) {
        findEndOfEpoch(leader.epoch(), written -> {
            if (written < 0) {
                then.accept(Answers.unavailable("the leader of " + partition + " does not know where its log ends"));
            } else {
                long deadlineMillis = timers.nowMillis() + Pace.MAX_TIMEOUT_MILLIS;
                awaitReplication(trace.end().offset(), written, deadlineMillis, trace);
            }
        });
    }

    private void findEndOfEpoch(int epoch, LongConsumer next) {
        offsets.endOfEpoch(leader, epoch, Answers.onOk(then, next::accept));
    }

    private void awaitReplication(long replicated, long written, long deadlineMillis, ProducerTrace trace) {
        if (replicated >= written) {
            then.accept(Result.ok(trace));
        } else if (timers.nowMillis() > deadlineMillis) {
            then.accept(
                    Result.failed(Result.Fault.UNREPLICATED, partition + " has not replicated its last records yet"));
        } else {
            timers.after(
                    REPLICATION_POLL_MILLIS,
                    () -> offsets.extentAt(
                            leader,
                            Answers.onOk(then, now -> awaitReplication(now.end(), written, deadlineMillis, trace))));
        }
    }

    /** Asks for the log's start last, so that an epoch's end which is only the start cannot pass for a true one. */
    private void scan(Position floor, Position end) {
        findEndOfEpoch(
                floor.leaderEpoch(),
                epochEnd -> offsets.extentAt(leader, Answers.onOk(then, extent -> {
                    ProducerTrace.Scan scan = new ProducerTrace.Scan(floor, end, extent.start(), epochEnd);
                    scans.add(
                            leader, producerId, scan, Math.max(scan.nextOffset(), extent.start()), end.offset(), then);
                })));
    }
}
