package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.worker.lsm.LsmMaintenance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brings an epoch's inherited spans: each from the owner that wrote it, or else from that owner's journal. A range that was joined from those of many
 * workers could inherit more than a heap holds, so it brings the spans of a few terms at a time, and saves them first if they are large.
 *
 * <p>When a range moves again before its spans are saved, each epoch inherits the same ones. So it begins with what this worker already
 * has of them, and a frozen epoch asks for no more until a read needs them. */
final class SpanCopy {
    /** Puts the oldest spans in runs, and then says that they need no memory any more. */
    interface Saver {
        void save(List<LsmMaintenance.Inherited> oldest, Runnable then);
    }

    /** The sections of a span that come before some commit. They may have other keys too. */
    record Part(List<byte[]> sections, long nextCommit) {}

    /** One span of each of a term's epochs is seldom more than twice snapshot-journal-bytes in all. */
    private static final int TERMS_AT_ONCE = 4;

    private static final Duration LOST_SPAN_INTERVAL = Duration.ofSeconds(10);

    private final MigrationContext context;
    private final PreviousOwners sources;
    private final Consumer<List<LsmMaintenance.Inherited>> then;
    private final List<Span> spans;
    private final Saver saver;
    private final Function<Span, Stream<Part>> held;
    private final List<Transfer> inMemory = new ArrayList<>();
    private final List<Runnable> putOff = new ArrayList<>();
    private final TreeMap<Integer, LsmMaintenance.Inherited> arrived = new TreeMap<>();
    private final Set<Transfer> awaited = new LinkedHashSet<>();

    /** Whether some keys have several spans, because an earlier owner ended before it had saved those that it inherited. */
    private final boolean piled;

    private SpanBudget.Account account;
    private Optional<Span> lost = Optional.empty();

    /** The spans from the first up to this one are on their way. */
    private int begun;

    private int first;

    private boolean replayed;
    private boolean complete;
    private boolean frozen;
    private boolean isNeeded = true;

    private SpanCopy(
            MigrationContext context,
            PreviousOwners sources,
            List<Span> spans,
            Function<Span, Stream<Part>> held,
            Saver saver,
            Consumer<List<LsmMaintenance.Inherited>> then) {
        this.held = held;
        this.context = context;
        this.sources = sources;
        this.spans = spans;
        this.saver = saver;
        this.account = context.spans().open();
        this.piled = arePiled(spans);
        this.then = then;
    }

    static SpanCopy start(
            MigrationContext context,
            PreviousOwners sources,
            List<Span> spans,
            Function<Span, Stream<Part>> held,
            Saver saver,
            Consumer<List<LsmMaintenance.Inherited>> then) {
        SpanCopy copy = new SpanCopy(context, sources, spans, held, saver, then);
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
        boolean large = account.bytes() > context.term().settings().snapshotJournalBytes();
        return replayed ? large || !complete : large && uploadsFail.getAsBoolean();
    }

    /** Reads the spans that are on their way from the journal as well, since no miss can go to the store without them. */
    void hedge() {
        awaited.forEach(Transfer::replay);
    }

    /** @param isReadWaiting such a read stays open, and a successor's fetch of its key would join it */
    void freeze(boolean isReadWaiting) {
        frozen = true;
        isNeeded = isReadWaiting;
        account.freeze();
    }

    /** One that Kafka has lost, and that its writer can no longer give. */
    Optional<Span> lost() {
        return lost;
    }

    /** Says that a read is waiting for the spans. */
    void onNeeded() {
        if (!isNeeded) {
            isNeeded = true;
            putOff.forEach(Runnable::run);
            putOff.clear();
        }
    }

    /** What has come so far of a span that a later epoch inherits too. */
    Stream<Part> partsOf(Span wanted) {
        return inMemory.stream()
                .filter(transfer -> transfer.covers(wanted))
                .map(transfer -> new Part(transfer.pulled, transfer.nextCommit));
    }

    /** The spans have left memory, or are no longer wanted. */
    void release() {
        lost = Optional.empty();
        arrived.clear();
        inMemory.clear();
        account.close();
    }

    private static long bytesOf(List<byte[]> sections) {
        return sections.stream().mapToLong(section -> section.length).sum();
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
        first = begun;
        Set<Term> terms = new HashSet<>();
        while (begun < spans.size()
                && (terms.size() < TERMS_AT_ONCE
                        || terms.contains(spans.get(begun).term()))
                && !continuesAny(spans.get(begun), spans.subList(first, begun))) {
            terms.add(spans.get(begun++).term());
        }
        IntStream.range(first, begun).mapToObj(Transfer::new).forEach(awaited::add);
        inMemory.addAll(awaited);
        List.copyOf(awaited).forEach(Transfer::start);
    }

    /** Another election can bring a lost span back. Until then this holds no memory, which other ranges may be waiting for. */
    private void lookAgainLater() {
        context.term()
                .ports()
                .loop()
                .schedule(
                        LOST_SPAN_INTERVAL,
                        () -> lost.ifPresent(
                                span -> context.replay().read(span, _ -> beginAgain(), this::lookAgainLater)));
    }

    private void beginAgain() {
        if (lost.isPresent()) {
            awaited.clear();
            begun = first;
            bringNextOnANewAccount();
        }
    }

    private void bringNextOnANewAccount() {
        release();
        account = context.spans().open();
        if (frozen) {
            account.freeze();
        }
        bringNext();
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
        } else if (account.bytes() <= 2 * context.term().settings().snapshotJournalBytes()) {
            bringNext();
        } else {
            saver.save(List.copyOf(arrived.values()), () -> {
                if (account.isOpen()) {
                    bringNextOnANewAccount();
                }
            });
        }
    }

    /** One span on its way. It may come from both its owner and the journal, and the first to have given all of it counts. */
    private final class Transfer {
        private final int index;
        private final Span span;
        private final List<byte[]> pulled = new ArrayList<>();
        private long nextCommit;
        private boolean readsJournal;
        private boolean hasSource = true;

        Transfer(int index) {
            this.index = index;
            this.span = spans.get(index);
            this.nextCommit = span.firstCommit();
        }

        boolean covers(Span other) {
            return span.epoch().equals(other.epoch())
                    && span.firstCommit() == other.firstCommit()
                    && span.lastCommit() == other.lastCommit()
                    && span.slice().covers(other.slice());
        }

        void start() {
            held.apply(span).max(Comparator.comparingLong(Part::nextCommit)).ifPresent(this::take);
            if (!isAwaited()) {
                return;
            }
            sources.usable()
                    .filter(source -> source.epoch().equals(span.epoch()))
                    .findFirst()
                    .ifPresentOrElse(this::pull, this::onNoSource);
        }

        private boolean isAwaited() {
            return awaited.contains(this);
        }

        private void pull(Source source) {
            if (!isAwaited()) {
                return;
            }
            if (!isNeeded) {
                putOff.add(() -> pull(source));
                return;
            }
            if (!account.mayGrow()) {
                if (account.isOpen()) {
                    account.afterNextClosing(() -> pull(source));
                }
                return;
            }
            Request.ReadSpan request = new Request.ReadSpan(span, nextCommit);
            sources.askPaced(
                    CopyRank.SPANS,
                    source,
                    request,
                    Response.Sections.class,
                    () -> isAwaited() && isNeeded,
                    () -> pull(source),
                    answer -> {
                        if (isAwaited()) {
                            answer.ifPresentOrElse(piece -> onPiece(source, piece), this::onNoSource);
                        }
                    });
        }

        private void onPiece(Source source, Response.Sections piece) {
            context.term().counters().movedBytes += bytesOf(piece.sections());
            take(new Part(piece.sections(), piece.nextCommit()));
            pull(source);
        }

        private void take(Part next) {
            pulled.addAll(next.sections());
            next.sections().forEach(account::add);
            nextCommit = next.nextCommit();
            if (nextCommit > span.lastCommit()) {
                arrive(pulled);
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
                context.term().ports().witness().saw(CoverageMark.SPAN_READ_FROM_JOURNAL);
                context.term().counters().twinReads++;
                context.replay().read(span, account, this::isAwaited, this::onReplayed, this::onGone);
            }
        }

        private void onReplayed(List<byte[]> sections) {
            context.term().counters().movedBytes += bytesOf(sections);
            arrive(sections);
        }

        private void onGone(JournalReplay.Gone why) {
            if (hasSource) {
                readsJournal = false;
            } else {
                release();
                if (why == JournalReplay.Gone.LOST) {
                    lost = Optional.of(span);
                    lookAgainLater();
                }
            }
        }

        private void arrive(List<byte[]> sections) {
            if (!awaited.remove(this)) {
                return;
            }
            arrived.put(index, new LsmMaintenance.Inherited(span.slice(), sections));
            if (awaited.isEmpty()) {
                onAllArrived();
            }
        }
    }
}
