package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.worker.lsm.LsmMaintenance;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Brings an epoch's inherited spans: each from the owner that wrote it, or else from that owner's journal. A range that was joined from those of many
 * workers could inherit more than a heap holds, so it brings the spans of a few terms at a time, and saves them first if they are large. */
final class SpanCopy {
    /** Puts the oldest spans in runs, and then says that they need no memory any more. */
    interface Saver {
        void save(List<LsmMaintenance.Inherited> oldest, Runnable then);
    }

    /** One span of each of a term's epochs is seldom more than twice snapshot-journal-bytes in all. */
    private static final int TERMS_AT_ONCE = 4;

    private final TermContext facilities;
    private final PreviousOwners sources;
    private final Consumer<List<LsmMaintenance.Inherited>> then;
    private final List<Span> spans;
    private final Saver saver;
    private final TreeMap<Integer, LsmMaintenance.Inherited> arrived = new TreeMap<>();
    private final Set<Transfer> awaited = new LinkedHashSet<>();

    /** Whether some keys have several spans, because an earlier owner ended before it had saved those that it inherited. */
    private final boolean piled;

    private SpanBudget.Account account;
    private int begun;

    private boolean replayed;
    private boolean complete;
    private boolean frozen;

    private SpanCopy(
            TermContext facilities,
            PreviousOwners sources,
            List<Span> spans,
            Saver saver,
            Consumer<List<LsmMaintenance.Inherited>> then) {
        this.facilities = facilities;
        this.sources = sources;
        this.spans = spans;
        this.saver = saver;
        this.account = facilities.spans().open();
        this.piled = arePiled(spans);
        this.then = then;
    }

    static SpanCopy start(
            TermContext facilities,
            PreviousOwners sources,
            List<Span> spans,
            Saver saver,
            Consumer<List<LsmMaintenance.Inherited>> then) {
        SpanCopy copy = new SpanCopy(facilities, sources, spans, saver, then);
        copy.bringNext();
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

    /** Reads the spans that are on their way from the journal as well, since no miss can go to the store without them. */
    void hedge() {
        awaited.forEach(Transfer::replay);
    }

    void freeze() {
        frozen = true;
        account.freeze();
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

    private void bringNext() {
        int first = begun;
        Set<Term> terms = new HashSet<>();
        while (begun < spans.size()
                && (terms.size() < TERMS_AT_ONCE
                        || terms.contains(spans.get(begun).term()))
                && !continuesAny(spans.get(begun), spans.subList(first, begun))) {
            terms.add(spans.get(begun++).term());
        }
        IntStream.range(first, begun).mapToObj(Transfer::new).forEach(awaited::add);
        List.copyOf(awaited).forEach(Transfer::start);
    }

    /** After going back, one epoch can have left any number of spans. */
    private static boolean continuesAny(Span span, List<Span> earlier) {
        return earlier.stream()
                .anyMatch(it -> it.epoch().equals(span.epoch()) && it.slice().overlaps(span.slice()));
    }

    private void onAllArrived() {
        if (!account.isOpen()) {
            return;
        }
        if (begun == spans.size()) {
            complete = true;
            then.accept(List.copyOf(arrived.values()));
        } else if (account.bytes() <= 2 * facilities.settings().snapshotJournalBytes()) {
            bringNext();
        } else {
            saver.save(List.copyOf(arrived.values()), () -> {
                if (account.isOpen()) {
                    release();
                    account = facilities.spans().open();
                    if (frozen) {
                        account.freeze();
                    }
                    bringNext();
                }
            });
        }
    }

    /** One span on its way. It may come from both its owner and the journal, and the first to have given all of it counts. */
    private final class Transfer {
        private final int index;
        private final Span span;
        private boolean readsJournal;
        private boolean hasSource = true;

        Transfer(int index) {
            this.index = index;
            this.span = spans.get(index);
        }

        void start() {
            sources.usable()
                    .filter(source -> source.epoch().equals(span.epoch()))
                    .findFirst()
                    .ifPresentOrElse(source -> pull(source, span.firstCommit(), new ArrayList<>()), this::onNoSource);
        }

        private boolean isAwaited() {
            return awaited.contains(this);
        }

        private void pull(Source source, long fromCommit, List<byte[]> sections) {
            if (!isAwaited()) {
                return;
            }
            if (!account.mayGrow()) {
                if (account.isOpen()) {
                    account.afterNextClosing(() -> pull(source, fromCommit, sections));
                }
                return;
            }
            Request.ReadSpan request = new Request.ReadSpan(span, fromCommit);
            sources.askPaced(CopyRank.SPANS, source, request, Response.Sections.class, answer -> {
                if (isAwaited()) {
                    answer.ifPresentOrElse(piece -> onPiece(source, piece, sections), this::onNoSource);
                }
            });
        }

        private void onPiece(Source source, Response.Sections piece, List<byte[]> sections) {
            sections.addAll(piece.sections());
            piece.sections().forEach(account::add);
            if (piece.nextCommit() > span.lastCommit()) {
                arrive(sections);
            } else {
                pull(source, piece.nextCommit(), sections);
            }
        }

        private void onNoSource() {
            hasSource = false;
            replayed = true;
            replay();
        }

        /** Not paced: events are waiting for this. */
        void replay() {
            if (!readsJournal) {
                readsJournal = true;
                facilities.ports().witness().saw(CoverageMark.SPAN_READ_FROM_JOURNAL);
                facilities.tally().twinReads++;
                facilities.replay().read(span, account, this::isAwaited, this::arrive, this::onTrimmed);
            }
        }

        private void onTrimmed() {
            if (hasSource) {
                readsJournal = false;
            } else {
                release();
            }
        }

        private void arrive(List<byte[]> sections) {
            if (!awaited.remove(this)) {
                return;
            }
            facilities.tally().movedBytes +=
                    sections.stream().mapToLong(section -> section.length).sum();
            arrived.put(index, new LsmMaintenance.Inherited(span.slice(), sections));
            if (awaited.isEmpty()) {
                onAllArrived();
            }
        }
    }
}
