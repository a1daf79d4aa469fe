package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.cell.PackedKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Pulls the pages that events are waiting for from earlier owners. Misses that come close together share a message ({@link FetchBatching}), and those
 * that the {@link FetchWindow} has no room for wait here. Those that only want a key's brief share theirs with other ranges ({@link BriefRequests}).
 *
 * <p>A miss stays here until it is answered. If its source hesitates or fails, {@link HedgedReads} also reads it from the runs, and
 * the first answer counts. A source that recovers is asked again for all that is still open.
 */
final class OnDemandFetcher {
    private static final class Batch {
        final List<RemoteMiss> misses = new ArrayList<>();
        long expectedBytes;
    }

    private final MigrationContext context;
    private final Loop loop;
    private final PreviousOwners sources;
    private final IntFunction<Optional<Source>> sourceOfHash;
    private final HedgedReads hedges;
    private final FetchQueue unsent = new FetchQueue();
    private final FetchWindow window = new FetchWindow();

    /** Those that no source can be asked for just now. */
    private final List<RemoteMiss> stranded = new ArrayList<>();

    private long lastSentNanos;
    private boolean isSendDue;

    OnDemandFetcher(MigrationContext context, PreviousOwners sources, IntFunction<Optional<Source>> sourceOfHash) {
        this.context = context;
        this.loop = context.term().ports().loop();
        this.sources = sources;
        this.sourceOfHash = sourceOfHash;
        this.hedges = new HedgedReads(loop, context.term().ports().witness(), unsent);
        this.lastSentNanos = loop.nanos() - FetchBatching.NANOS_BETWEEN_MESSAGES;
    }

    void fetch(RemoteMiss miss) {
        context.term().counters().firstTouchFetches++;
        miss.sinceNanos = loop.nanos();
        enqueue(miss);
    }

    /** Tries again what had no source, since one may have recovered. */
    void retry() {
        List<RemoteMiss> misses = List.copyOf(stranded);
        stranded.clear();
        misses.forEach(this::enqueue);
    }

    /** See {@link HedgedReads#press}. */
    void press(boolean pressed) {
        hedges.press(pressed);
    }

    /** Stops waiting for answers, because this disk has the pages by now. */
    void giveUp() {
        hedges.readAllNow();
    }

    void close() {
        hedges.close();
    }

    private void enqueue(RemoteMiss miss) {
        unsent.add(miss);
        sendSoon();
    }

    private void sendSoon() {
        if (!isSendDue && !unsent.isEmpty()) {
            isSendDue = true;
            loop.schedule(context.batching().nanosUntilSend(loop.nanos(), lastSentNanos), this::sendWhatFits);
        }
    }

    private void sendWhatFits() {
        isSendDue = false;
        Map<Source, Batch> ofBriefs = new LinkedHashMap<>();
        Map<Source, Batch> ofPages = new LinkedHashMap<>();
        while (window.hasRoom()) {
            RemoteMiss miss = unsent.poll();
            if (miss == null) {
                break;
            }
            Optional<Source> source = sourceOfHash.apply(miss.hash);
            if (source.isEmpty()) {
                stranded.add(miss);
                hedges.readNow(miss);
                continue;
            }
            Map<Source, Batch> batches = miss.wantsBrief ? ofBriefs : ofPages;
            Batch batch = batches.computeIfAbsent(source.get(), _ -> new Batch());
            batch.misses.add(miss);
            batch.expectedBytes += unsent.expectedBytes(miss);
            window.onAsked(unsent.expectedBytes(miss));
            if (context.batching().fillsAMessage(batch.misses.size(), batch.expectedBytes)) {
                send(source.get(), batch);
                batches.remove(source.get());
            }
        }
        ofBriefs.forEach(this::send);
        ofPages.forEach(this::send);
        if (!unsent.isEmpty()) {
            hedges.onHeldBack();
        }
    }

    private void send(Source source, Batch batch) {
        List<RemoteMiss> misses = batch.misses;
        long sentNanos = loop.nanos();
        misses.forEach(hedges::watch);
        Consumer<Optional<Response.Pages>> onEnded = answer -> {
            if (answer.isPresent() && answer.get().packedKeys().size() == misses.size()) {
                onAnswered(batch, answer.get(), loop.nanos() - sentNanos);
            } else {
                context.term().ports().witness().saw(CoverageMark.FETCH_FELL_BACK_TO_TWIN);
                sources.avoid(source);
                misses.forEach(unsent::add);
            }
            window.onEnded(batch.expectedBytes);
            sendSoon();
        };
        if (misses.getFirst().wantsBrief) {
            List<byte[]> keys = new ArrayList<>(misses.size());
            for (RemoteMiss miss : misses) {
                keys.add(miss.touch.query().key());
            }
            sources.askForBriefs(source, keys, batch.expectedBytes, onEnded);
        } else {
            lastSentNanos = sentNanos;
            Request.Fetch request = new Request.Fetch(
                    source.epoch(), misses.stream().map(miss -> miss.touch).toList());
            sources.askUrgently(source, request, Response.Pages.class, onEnded);
        }
    }

    private void onAnswered(Batch batch, Response.Pages answer, long tookNanos) {
        hedges.onAnsweredAfter(tookNanos);
        window.onAnswered(batch.expectedBytes, tookNanos);
        for (int i = 0; i < batch.misses.size(); i++) {
            take(batch.misses.get(i), answer.packedKeys().get(i));
        }
    }

    private void take(RemoteMiss miss, PackedKey answer) {
        if (answer.pages().length > 0 || miss.wantsBrief) {
            unsent.onAnswered(miss, answer.pages().length);
            miss.answer(answer.unpack());
        } else {
            // The message was full.
            unsent.add(miss);
        }
    }
}
