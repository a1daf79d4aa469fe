package dev.tidewater.engine.commit;

import dev.tidewater.engine.commit.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.Backoff;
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
 */
final class OutputQueue {
    /** Just under Kafka's default limit on a batch. */
    static final int MAX_BATCH_BYTES = 1_000_000;

    /** What Kafka adds to each record, at most. */
    static final int RECORD_OVERHEAD_BYTES = 8;

    private static final long FIRST_SEARCH_MARGIN_MILLIS = 100;
    private static final long WIDEN_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

    private record Entry(OutputBatch batch, long committedMillis, Runnable onPublished) {
        long endSequence() {
            return batch.firstSequence() + batch.count();
        }
    }

    private final Ports ports;
    private final Partition partition;
    private final long producerId;
    private final Backoff backoff;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long nextSequence;
    private long searchMarginMillis = FIRST_SEARCH_MARGIN_MILLIS;
    private long widenedNanos;
    private boolean mustSearch;
    private boolean busy;

    OutputQueue(Ports ports, Partition partition, long producerId, boolean mustSearch) {
        this.ports = ports;
        this.partition = partition;
        this.producerId = producerId;
        this.mustSearch = mustSearch;
        this.widenedNanos = ports.loop().nanos();
        this.backoff = new Backoff(ports.loop());
    }

    void add(OutputBatch batch, long committedMillis, Runnable onPublished) {
        entries.add(new Entry(batch, committedMillis, onPublished));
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
        } else if (mustSearch) {
            search();
        } else {
            send(nextRequest());
        }
    }

    /** As many queued records as fit, from the next sequence on. */
    private OutputBatch nextRequest() {
        OutputBatch first = entries.getFirst().batch();
        if (entries.size() == 1 && first.firstSequence() == nextSequence) {
            return first;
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
        }
        return new OutputBatch(partition, nextSequence, count, records.toArray());
    }

    private void send(OutputBatch request) {
        ports.log()
                .publish(
                        partition,
                        producerId,
                        wrapped(request.firstSequence()),
                        request.count(),
                        request.records(),
                        result -> {
                            switch (result) {
                                case Result.Ok<Result.Done> _ -> {
                                    backoff.succeeded();
                                    searchMarginMillis = FIRST_SEARCH_MARGIN_MILLIS;
                                    nextSequence += request.count();
                                    proceed();
                                }
                                case Result.Failed<Result.Done> failed
                                when failed.fault() == Result.Fault.OUT_OF_SEQUENCE -> {
                                    ports.witness().saw(Rare.OUTPUT_OUT_OF_SEQUENCE);
                                    backoff.retry(failed.detail(), this::search);
                                }
                                case Result.Failed<Result.Done> failed ->
                                    backoff.retry(failed.detail(), () -> send(request));
                            }
                        });
    }

    /**
     * Learns from the partition itself how far it has got. A search that starts too late, because a clock jumped, finds
     * nothing; the broker then refuses the next request, and later searches start earlier. They do so slowly,
     * since a batch that is not yet replicated has the same effect and a long search is dear.
     */
    private void search() {
        long sinceMillis = Math.max(0, entries.getFirst().committedMillis() - searchMarginMillis);
        ports.log().lastSequence(partition, producerId, sinceMillis, result -> {
            switch (result) {
                case Result.Ok<OptionalInt>(OptionalInt last) -> {
                    mustSearch = false;
                    if (last.isPresent()) {
                        skipThrough(last.getAsInt());
                    } else if (sinceMillis > 0 && ports.loop().nanos() - widenedNanos > WIDEN_AFTER_NANOS) {
                        widenedNanos = ports.loop().nanos();
                        searchMarginMillis *= 2;
                    }
                    proceed();
                }
                case Result.Failed<OptionalInt> failed -> backoff.retry(failed.detail(), this::search);
            }
        });
    }

    private void skipThrough(int lastPublished) {
        int ahead = wrapped(lastPublished + 1L - nextSequence);
        if (ahead > 0 && ahead < Integer.MAX_VALUE / 2) {
            ports.witness().saw(Rare.OUTPUT_FOUND_PUBLISHED);
            nextSequence += ahead;
        }
    }

    private static int wrapped(long sequence) {
        return (int) (sequence & Integer.MAX_VALUE);
    }
}
