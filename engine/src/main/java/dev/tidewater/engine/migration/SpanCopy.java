package dev.tidewater.engine.migration;

import dev.tidewater.engine.checkpoint.Span;
import dev.tidewater.engine.lineage.Upkeep;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Brings an epoch's inherited spans: each from the owner that wrote it, or else from that owner's journal. */
final class SpanCopy {
    private final Facilities facilities;
    private final Sources sources;
    private final Consumer<List<Upkeep.Inherited>> then;
    private final int count;
    private final TreeMap<Integer, Upkeep.Inherited> arrived = new TreeMap<>();

    private SpanCopy(Facilities facilities, Sources sources, int count, Consumer<List<Upkeep.Inherited>> then) {
        this.facilities = facilities;
        this.sources = sources;
        this.count = count;
        this.then = then;
    }

    static void start(Facilities facilities, Sources sources, List<Span> spans, Consumer<List<Upkeep.Inherited>> then) {
        SpanCopy copy = new SpanCopy(facilities, sources, spans.size(), then);
        for (int index = 0; index < spans.size(); index++) {
            copy.bring(index, spans.get(index));
        }
    }

    private void bring(int index, Span span) {
        Consumer<List<byte[]>> arrive = sections -> {
            facilities.tally().movedBytes +=
                    sections.stream().mapToLong(section -> section.length).sum();
            arrived.put(index, new Upkeep.Inherited(span.slice(), sections));
            if (arrived.size() == count) {
                then.accept(List.copyOf(arrived.values()));
            }
        };
        sources.usable()
                .filter(source -> source.epoch().equals(span.epoch()))
                .findFirst()
                .ifPresentOrElse(
                        source -> pull(source, span, span.firstCommit(), new ArrayList<>(), arrive),
                        () -> replay(span, arrive));
    }

    private void pull(Source source, Span span, long fromCommit, List<byte[]> sections, Consumer<List<byte[]>> arrive) {
        Request.ReadSpan request = new Request.ReadSpan(span, fromCommit);
        sources.askPaced(Pacer.SPANS, source, request, Response.Sections.class, answer -> {
            if (answer.isEmpty()) {
                replay(span, arrive);
                return;
            }
            sections.addAll(answer.get().sections());
            if (answer.get().nextCommit() > span.lastCommit()) {
                arrive.accept(sections);
            } else {
                pull(source, span, answer.get().nextCommit(), sections, arrive);
            }
        });
    }

    /** Not paced: with no source, events are waiting for this. */
    private void replay(Span span, Consumer<List<byte[]>> arrive) {
        facilities.ports().witness().saw(Rare.SPAN_READ_FROM_JOURNAL);
        facilities.tally().twinReads++;
        facilities.replay().read(span, arrive);
    }
}
