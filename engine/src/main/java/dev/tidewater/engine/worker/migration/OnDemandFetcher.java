package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Pulls the pages that events are waiting for from the old owner. Misses that come close together share a message. */
final class OnDemandFetcher {
    private static final int MOST_QUERIES = 256;
    private static final int MOST_WANTED_BYTES = 8 << 20;

    /** A message costs both ends as much as dozens of queries do. A miss after a quiet time still goes at once. */
    private static final long NANOS_BETWEEN_MESSAGES = 2_000_000;

    private record Want(Request.Touch touch, Consumer<List<Page>> then, Runnable orElse) {}

    private static final class Batch {
        final List<Want> wants = new ArrayList<>();
        long wantedBytes;
    }

    private final TermContext facilities;
    private final PreviousOwners sources;
    private final Map<Source, Batch> gathering = new LinkedHashMap<>();
    private final Set<Batch> inFlight = new LinkedHashSet<>();
    private long nextSendNanos;

    /** A scan may want very much, and find a single cell. This is how much the larger answers have lately had. */
    private int largeAnswerBytes = MOST_WANTED_BYTES / MOST_QUERIES;

    OnDemandFetcher(TermContext facilities, PreviousOwners sources) {
        this.facilities = facilities;
        this.sources = sources;
        this.nextSendNanos = facilities.ports().loop().nanos();
    }

    void fetch(Source source, Request.Touch touch, Consumer<List<Page>> then, Runnable orElse) {
        facilities.tally().firstTouchFetches++;
        Batch batch = gathering.get(source);
        if (batch == null) {
            batch = new Batch();
            gathering.put(source, batch);
            Loop loop = facilities.ports().loop();
            loop.schedule(Math.max(0, nextSendNanos - loop.nanos()), () -> send(source));
        }
        batch.wants.add(new Want(touch, then, orElse));
        batch.wantedBytes += Math.min(
                largeAnswerBytes,
                Math.max(touch.query().wantedBytes(), touch.query().aheadBytes()));
        if (batch.wants.size() == MOST_QUERIES || batch.wantedBytes >= MOST_WANTED_BYTES) {
            send(source);
        }
    }

    /** Stops waiting for answers, because this disk has the pages by now. */
    void giveUp() {
        List<Batch> late = List.copyOf(inFlight);
        inFlight.clear();
        late.forEach(batch -> batch.wants.forEach(want -> want.orElse().run()));
    }

    private void send(Source source) {
        Batch batch = gathering.remove(source);
        if (batch == null) {
            return;
        }
        List<Want> wants = batch.wants;
        Request.Fetch request = new Request.Fetch(
                source.epoch(), wants.stream().map(Want::touch).toList());
        inFlight.add(batch);
        nextSendNanos = facilities.ports().loop().nanos() + NANOS_BETWEEN_MESSAGES;
        sources.askUrgently(source, request, Response.Pages.class, answer -> {
            if (!inFlight.remove(batch)) {
                return;
            }
            if (answer.isPresent() && answer.get().packedKeys().size() == wants.size()) {
                for (int i = 0; i < wants.size(); i++) {
                    PackedKey packed = answer.get().packedKeys().get(i);
                    largeAnswerBytes =
                            Math.max(largeAnswerBytes - largeAnswerBytes / MOST_QUERIES, packed.pages().length);
                    List<Page> pages = packed.unpack();
                    if (pages.isEmpty()) {
                        // The answer was full.
                        wants.get(i).orElse().run();
                    } else {
                        wants.get(i).then().accept(pages);
                    }
                }
            } else {
                facilities.ports().witness().saw(CoverageMark.FETCH_FELL_BACK_TO_TWIN);
                sources.avoid(source);
                wants.forEach(want -> want.orElse().run());
            }
        });
    }
}
