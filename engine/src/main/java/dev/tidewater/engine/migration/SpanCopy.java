package dev.tidewater.engine.migration;

import dev.tidewater.engine.checkpoint.Span;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.lineage.Upkeep;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Brings an epoch's inherited spans: each from the owner that wrote it, or else from that owner's journal. */
final class SpanCopy {
    private final Facilities facilities;
    private final Sources sources;
    private final Consumer<List<Upkeep.Inherited>> then;
    private final int count;
    private final TreeMap<Integer, Upkeep.Inherited> arrived = new TreeMap<>();
    private final SpanBudget.Account account;

    /** Whether some keys have several spans, because an earlier owner ended before it had saved those that it inherited. */
    private final boolean piled;

    private boolean replayed;
    private boolean complete;

    private SpanCopy(Facilities facilities, Sources sources, List<Span> spans, Consumer<List<Upkeep.Inherited>> then) {
        this.facilities = facilities;
        this.sources = sources;
        this.count = spans.size();
        this.account = facilities.spans().open();
        this.piled = arePiled(spans);
        this.then = then;
    }

    static SpanCopy start(
            Facilities facilities, Sources sources, List<Span> spans, Consumer<List<Upkeep.Inherited>> then) {
        SpanCopy copy = new SpanCopy(facilities, sources, spans, then);
        for (int index = 0; index < spans.size(); index++) {
            copy.bring(index, spans.get(index));
        }
        return copy;
    }

    /**
     * Whether the range must write nothing until these spans are saved. While the store is away, each new owner would otherwise
     * add to them, until no heap could hold them. An ordinary move or failover is never held by this.
     */
    boolean mustBeSavedFirst(BooleanSupplier uploadsFail) {
        if (!piled || !account.isOpen()) {
            return false;
        }
        boolean large = account.bytes() > facilities.settings().snapshotJournalBytes();
        return replayed ? large || !complete : large && uploadsFail.getAsBoolean();
    }

    /** The spans have left memory, or are no longer wanted. */
    void release() {
        arrived.clear();
        account.close();
    }

    private static boolean arePiled(List<Span> spans) {
        List<Slice> slices = spans.stream()
                .map(Span::slice)
                .sorted(Comparator.comparingInt(Slice::from))
                .toList();
        return IntStream.range(1, slices.size())
                .anyMatch(index -> slices.get(index).overlaps(slices.get(index - 1)));
    }

    private void bring(int index, Span span) {
        Consumer<List<byte[]>> arrive = sections -> {
            facilities.tally().movedBytes +=
                    sections.stream().mapToLong(section -> section.length).sum();
            arrived.put(index, new Upkeep.Inherited(span.slice(), sections));
            if (arrived.size() == count) {
                complete = true;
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
        if (!account.mayGrow()) {
            if (account.isOpen()) {
                account.afterNextClosing(() -> pull(source, span, fromCommit, sections, arrive));
            }
            return;
        }
        Request.ReadSpan request = new Request.ReadSpan(span, fromCommit);
        sources.askPaced(Pacer.SPANS, source, request, Response.Sections.class, answer -> {
            if (answer.isEmpty()) {
                replay(span, arrive);
                return;
            }
            sections.addAll(answer.get().sections());
            answer.get().sections().forEach(account::add);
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
        replayed = true;
        facilities.replay().read(span, account, arrive);
    }
}
