package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Pulls the pages that events are waiting for from earlier owners. Misses that come close together share a message.
 *
 * <p>A miss stays here until it is answered. If its source hesitates or fails, {@link HedgedReads} also reads it from the runs, and
 * the first answer counts. A source that recovers is asked again for all that is still open.
 */
final class OnDemandFetcher {
    private static final int MOST_QUERIES = 256;
    private static final int MOST_WANTED_BYTES = 8 << 20;

    /** A message costs both ends as much as dozens of queries do. A miss after a quiet time still goes at once. */
    private static final long NANOS_BETWEEN_MESSAGES = 2_000_000;

    private static final class Batch {
        final List<RemoteMiss> misses = new ArrayList<>();
        long wantedBytes;
    }

    private final TermContext facilities;
    private final Loop loop;
    private final PreviousOwners sources;
    private final IntFunction<Optional<Source>> sourceOfHash;
    private final HedgedReads hedges;
    private final List<RemoteMiss> unsent = new ArrayList<>();

    /** Those that no source can be asked for just now. */
    private final List<RemoteMiss> stranded = new ArrayList<>();

    private long nextSendNanos;

    /** A scan may want very much, and find a single cell. This is how much the larger answers have lately had. */
    private int largeAnswerBytes = MOST_WANTED_BYTES / MOST_QUERIES;

    OnDemandFetcher(TermContext facilities, PreviousOwners sources, IntFunction<Optional<Source>> sourceOfHash) {
        this.facilities = facilities;
        this.loop = facilities.ports().loop();
        this.sources = sources;
        this.sourceOfHash = sourceOfHash;
        this.hedges = new HedgedReads(loop, facilities.ports().witness());
        this.nextSendNanos = loop.nanos();
    }

    void fetch(RemoteMiss miss) {
        facilities.tally().firstTouchFetches++;
        hedges.watch(miss);
        enqueue(miss);
    }

    /** Tries again what had no source, since one may have recovered. */
    void retry() {
        List<RemoteMiss> misses = List.copyOf(stranded);
        stranded.clear();
        misses.forEach(this::enqueue);
    }

    /** Stops waiting for answers, because this disk has the pages by now. */
    void giveUp() {
        hedges.readAllNow();
    }

    private void enqueue(RemoteMiss miss) {
        unsent.add(miss);
        if (unsent.size() == 1) {
            loop.schedule(Math.max(0, nextSendNanos - loop.nanos()), this::sendAll);
        }
    }

    private void sendAll() {
        List<RemoteMiss> misses = unsent.stream().filter(RemoteMiss::isOpen).toList();
        unsent.clear();
        Map<Source, Batch> batches = new LinkedHashMap<>();
        for (RemoteMiss miss : misses) {
            Optional<Source> source = sourceOfHash.apply(miss.hash);
            if (source.isEmpty()) {
                stranded.add(miss);
                hedges.readNow(miss);
                continue;
            }
            Batch batch = batches.computeIfAbsent(source.get(), _ -> new Batch());
            PageQuery query = miss.touch.query();
            batch.misses.add(miss);
            batch.wantedBytes += Math.min(largeAnswerBytes, Math.max(query.wantedBytes(), query.aheadBytes()));
            if (batch.misses.size() == MOST_QUERIES || batch.wantedBytes >= MOST_WANTED_BYTES) {
                send(source.get(), batch.misses);
                batches.remove(source.get());
            }
        }
        batches.forEach((source, batch) -> send(source, batch.misses));
    }

    private void send(Source source, List<RemoteMiss> misses) {
        long sentNanos = loop.nanos();
        nextSendNanos = sentNanos + NANOS_BETWEEN_MESSAGES;
        Request.Fetch request = new Request.Fetch(
                source.epoch(), misses.stream().map(miss -> miss.touch).toList());
        sources.askUrgently(source, request, Response.Pages.class, answer -> {
            if (answer.isPresent() && answer.get().packedKeys().size() == misses.size()) {
                hedges.onAnsweredAfter(loop.nanos() - sentNanos);
                for (int i = 0; i < misses.size(); i++) {
                    take(misses.get(i), answer.get().packedKeys().get(i));
                }
            } else {
                facilities.ports().witness().saw(CoverageMark.FETCH_FELL_BACK_TO_TWIN);
                sources.avoid(source);
                misses.forEach(this::enqueue);
            }
        });
    }

    private void take(RemoteMiss miss, PackedKey answer) {
        largeAnswerBytes = Math.max(largeAnswerBytes - largeAnswerBytes / MOST_QUERIES, answer.pages().length);
        if (answer.pages().length > 0) {
            miss.answer(answer.unpack());
        } else {
            // The message was full.
            enqueue(miss);
        }
    }
}
