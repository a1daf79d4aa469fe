package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.ProducerTrace;
import dev.tidewater.engine.port.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Reads a partition's batch headers for all the {@link ProducerSearch}es that need them at the same time. Each fetch begins where the
 * hindmost search stands, and serves the others as it reaches them.
 */
final class SharedScans {
    private static final int FETCH_BYTES = 4 << 20;

    private static final class Search {
        final long producerId;
        final ProducerTrace.Scan scan;
        final long end;
        final Consumer<Result<ProducerTrace>> then;
        long offset;
        Optional<Result<ProducerTrace>> failure = Optional.empty();

        Search(long producerId, ProducerTrace.Scan scan, long offset, long end, Consumer<Result<ProducerTrace>> then) {
            this.producerId = producerId;
            this.scan = scan;
            this.offset = offset;
            this.end = end;
            this.then = then;
        }

        boolean isOver() {
            return offset >= end || failure.isPresent();
        }

        void answer() {
            then.accept(failure.orElseGet(() -> Result.ok(scan.finish())));
        }
    }

    private final BatchFetches fetches;

    /** Each of these leaders has one fetch in flight. */
    private final Map<Leader, List<Search>> underWay = new HashMap<>();

    SharedScans(BatchFetches fetches) {
        this.fetches = fetches;
    }

    /** Gives a scan the batches between two offsets, and answers with its trace. */
    void add(
            Leader leader,
            long producerId,
            ProducerTrace.Scan scan,
            long from,
            long end,
            Consumer<Result<ProducerTrace>> then) {
        Search search = new Search(producerId, scan, from, end, then);
        if (search.isOver()) {
            search.answer();
            return;
        }
        List<Search> searches = underWay.computeIfAbsent(leader, _ -> new ArrayList<>());
        searches.add(search);
        if (searches.size() == 1) {
            fetch(leader, searches);
        }
    }

    private void fetch(Leader leader, List<Search> searches) {
        // One that is added later may end beyond what this answer covers.
        List<Search> served = List.copyOf(searches);
        long offset = served.stream().mapToLong(search -> search.offset).min().orElseThrow();
        // Somebody else's open transaction must not hide our batches behind it.
        fetches.fetch(leader, offset, FETCH_BYTES, result -> {
            switch (result) {
                case Result.Ok<PartitionData>(PartitionData share) -> receive(leader, served, offset, share);
                case Result.Failed<PartitionData>(Result.Fault fault, String detail) ->
                    failUpTo(Long.MAX_VALUE, served, Result.failed(fault, detail));
            }
            List<Search> over = searches.stream().filter(Search::isOver).toList();
            searches.removeIf(Search::isOver);
            if (searches.isEmpty()) {
                underWay.remove(leader);
            } else {
                fetch(leader, searches);
            }
            over.forEach(Search::answer);
        });
    }

    private static void receive(Leader leader, List<Search> served, long offset, PartitionData share) {
        if (share.errorCode() != Errors.NONE.code()) {
            failUpTo(offset, served, Answers.failure("read " + leader.partition(), Errors.forCode(share.errorCode())));
            return;
        }
        long next = offset;
        try {
            for (RecordBatch batch : FetchResponse.recordsOrFail(share).batches()) {
                batch.ensureValid();
                next = batch.nextOffset();
                for (Search search : served) {
                    boolean own = batch.producerId() == search.producerId;
                    search.scan.onBatch(
                            batch.baseOffset(), next, own ? OptionalInt.of(batch.lastSequence()) : OptionalInt.empty());
                    search.offset = Math.max(search.offset, next);
                }
            }
        } catch (KafkaException e) {
            failUpTo(
                    next,
                    served,
                    Answers.refused(leader.partition() + " is damaged at offset " + next + ": " + e.getMessage()));
            return;
        }
        if (next <= offset) {
            // Compaction has left nothing before the end.
            served.stream().filter(search -> search.offset == offset).forEach(search -> search.offset = search.end);
        }
    }

    /** Trouble at an offset does not concern the searches that have passed it, or that end before it. */
    private static void failUpTo(long offset, List<Search> served, Result<ProducerTrace> failure) {
        served.stream()
                .filter(search -> search.offset <= offset && !search.isOver())
                .forEach(search -> search.failure = Optional.of(failure));
    }
}
