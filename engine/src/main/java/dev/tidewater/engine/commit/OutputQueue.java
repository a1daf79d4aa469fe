package dev.tidewater.engine.commit;

import dev.tidewater.engine.commit.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Moment;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * One term's unpublished records for one partition. Only one request is in flight, because a broker that does not know
 * the producer takes any sequence, and would let a second batch overtake the first and shut it out.
 *
 * <p>A broker that has forgotten the producer also takes a batch twice. So a batch leaves only on recent evidence that the
 * partition lacks it: any copy is then too young to be forgotten. The evidence is a commit that counted, or a search. A
 * search misses nothing, because no batch is stamped before the commits whose records it holds. And a batch waits
 * while the brokers' time is in doubt, since one that is stamped too early is forgotten however young it is.
 */
final class OutputQueue {
    /** Just under Kafka's default limit on a batch. */
    static final int MAX_BATCH_BYTES = 1_000_000;

    /** What Kafka adds to each record, at most. */
    static final int RECORD_OVERHEAD_BYTES = 8;

    private static final long FIRST_SEARCH_MARGIN_MILLIS = 100;
    private static final long WIDEN_AFTER_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long EVIDENCE_KEEPS_NANOS = Duration.ofSeconds(10).toNanos();

    private record Request(OutputBatch batch, long notBeforeMillis, Moment evidence) {}

    private record Entry(OutputBatch batch, long committedMillis, Runnable onPublished) {
        long endSequence() {
            return batch.firstSequence() + batch.count();
        }
    }

    private final Ports ports;
    private final Partition partition;
    private final long producerId;
    private final TimeInquiry time;
    private final Backoff backoff;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long nextSequence;
    private long searchMarginMillis = FIRST_SEARCH_MARGIN_MILLIS;
    private long widenedNanos;
    private Optional<Moment> evidence = Optional.empty();
    private long evidenceKeepsNanos = EVIDENCE_KEEPS_NANOS;
    private boolean everAcknowledged;
    private boolean busy;

    OutputQueue(Ports ports, Partition partition, long producerId, TimeInquiry time) {
        this.ports = ports;
        this.partition = partition;
        this.producerId = producerId;
        this.time = time;
        this.widenedNanos = ports.loop().nanos();
        this.backoff = new Backoff(ports.loop());
    }

    /** @param unfenced when the term was last known to have no other publisher, if this is its own */
    void add(OutputBatch batch, long committedMillis, Optional<Moment> unfenced, Runnable onPublished) {
        entries.add(new Entry(batch, committedMillis, onPublished));
        evidence = unfenced;
        if (busy && !everAcknowledged) {
            ports.witness().saw(Rare.BATCH_WAITED_FOR_THE_FIRST);
        }
        if (!busy) {
            busy = true;
            nextSequence = Math.max(nextSequence, batch.firstSequence());
            proceed();
        }
    }

    Optional<String> problem() {
        return backoff.problem().map(why -> "cannot publish to " + partition + ": " + why);
    }

    private void proceed() {
        while (!entries.isEmpty() && entries.getFirst().endSequence() <= nextSequence) {
            entries.removeFirst().onPublished().run();
        }
        if (entries.isEmpty()) {
            busy = false;
            backoff.succeeded();
        } else if (evidence.isEmpty()) {
            search();
        } else {
            send(nextRequest(evidence.get()));
        }
    }

    /** As many queued records as fit, from the next sequence on. */
    private Request nextRequest(Moment lacking) {
        OutputBatch first = entries.getFirst().batch();
        long latestMillis = entries.getFirst().committedMillis();
        if (entries.size() == 1 && first.firstSequence() == nextSequence) {
            return new Request(first, latestMillis, lacking);
        }
        ByteWriter records = new ByteWriter(first.records().length);
        int count = 0;
        for (Entry entry : entries) {
            OutputBatch batch = entry.batch();
            long size =
                    records.size() + batch.records().length + (long) RECORD_OVERHEAD_BYTES * (count + batch.count());
            if (count > 0 && size > MAX_BATCH_BYTES) {
                break;
            }
            ByteReader in = new ByteReader(batch.records());
            for (long published = batch.firstSequence(); published < nextSequence; published++) {
                OutputRecords.skip(in);
            }
            records.write(in.array(), in.position(), in.remaining());
            count = (int) (entry.endSequence() - nextSequence);
            latestMillis = Math.max(latestMillis, entry.committedMillis());
        }
        return new Request(new OutputBatch(partition, nextSequence, count, records.toArray()), latestMillis, lacking);
    }

    private void send(Request request) {
        if (isStale(request.evidence())) {
            ports.witness().saw(Rare.OUTPUT_SOUGHT_AFTER_A_LONG_WAIT);
            search();
            return;
        }
        if (ports.log().isTimeInDoubt()) {
            time.whenLearnt(() -> send(request));
            return;
        }
        OutputBatch batch = request.batch();
        ports.log()
                .publish(
                        partition,
                        producerId,
                        wrapped(ports.log().firstSequence() + batch.firstSequence()),
                        batch.count(),
                        batch.records(),
                        request.notBeforeMillis(),
                        result -> onAnswer(request, result));
    }

    /** A suspension shows only as a jump between the clocks, and after any jump the age is unknown. */
    private boolean isStale(Moment lacking) {
        Moment now = Moment.now(ports.loop());
        return now.nanos() - lacking.nanos() > evidenceKeepsNanos || now.clockJumpedSince(lacking);
    }

    private void onAnswer(Request request, Result<Result.Done> result) {
        switch (result) {
            case Result.Ok<Result.Done> _ -> {
                backoff.succeeded();
                everAcknowledged = true;
                searchMarginMillis = FIRST_SEARCH_MARGIN_MILLIS;
                evidenceKeepsNanos = EVIDENCE_KEEPS_NANOS;
                nextSequence += request.batch().count();
                proceed();
            }
            case Result.Failed<Result.Done> failed
            when failed.fault() == Result.Fault.OUT_OF_SEQUENCE -> {
                ports.witness().saw(Rare.OUTPUT_OUT_OF_SEQUENCE);
                backoff.retry(failed.detail(), this::search);
            }
            case Result.Failed<Result.Done> failed -> backoff.retry(failed.detail(), () -> send(request));
        }
    }

    /**
     * Learns from the partition itself how far it has got. If the topic puts its own stamps on records, by a clock that is
     * behind, a search starts too late and finds nothing; the broker then refuses the next request, and later searches
     * start earlier. They do so slowly, since a batch that is not yet replicated has the same effect and a long search is
     * dear.
     */
    private void search() {
        long sinceMillis = Math.max(0, entries.getFirst().committedMillis() - searchMarginMillis);
        Moment began = Moment.now(ports.loop());
        ports.log().lastSequence(partition, producerId, sinceMillis, result -> {
            switch (result) {
                case Result.Ok<OptionalInt>(OptionalInt last) -> {
                    long now = ports.loop().nanos();
                    evidence = Optional.of(began);
                    if (now - began.nanos() > evidenceKeepsNanos) {
                        // Or a partition that takes this long to search would be searched for ever.
                        evidenceKeepsNanos *= 2;
                    }
                    if (last.isPresent()) {
                        skipThrough(last.getAsInt());
                    } else if (sinceMillis > 0 && now - widenedNanos > WIDEN_AFTER_NANOS) {
                        widenedNanos = now;
                        searchMarginMillis *= 2;
                    }
                    proceed();
                }
                case Result.Failed<OptionalInt> failed -> backoff.retry(failed.detail(), this::search);
            }
        });
    }

    private void skipThrough(int lastPublished) {
        int next = wrapped(ports.log().firstSequence() + nextSequence);
        int ahead = wrapped(lastPublished + 1L - next);
        if (ahead > 0 && ahead < Integer.MAX_VALUE / 2) {
            ports.witness().saw(lastPublished < next ? Rare.OUTPUT_FOUND_ACROSS_THE_WRAP : Rare.OUTPUT_FOUND_PUBLISHED);
            nextSequence += ahead;
        }
    }

    private static int wrapped(long sequence) {
        return (int) (sequence & Integer.MAX_VALUE);
    }
}
