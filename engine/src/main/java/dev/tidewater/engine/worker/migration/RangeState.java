package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Ancestor;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.lsm.LsmMaintenance;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import dev.tidewater.engine.worker.lsm.SstLoads;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.PageSource;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One epoch's state from the moment that it begins, before any of it has arrived. */
public final class RangeState {
    /** When this many wait for twins, whole runs are a quicker way to their pages than a request for each. */
    private static final int MANY_LOADS = 16;

    private final class Misses implements PageSource {
        @Override
        public void load(PageQuery query, int hash, boolean firstTouch, Consumer<List<Page>> then) {
            loadedKeys += firstTouch ? 1 : 0;
            RangeState.this.load(query, hash, firstTouch, false, then);
        }

        @Override
        public List<Page> loadAtOnce(PageQuery query, int hash, boolean firstTouch) {
            if (!lineage.isReadable() || !isAtHand(hash)) {
                return List.of();
            }
            List<Page> pages = context.term().localFiles().files().loadAtOnce(layersForGapsOf(query.key()), query);
            if (!pages.isEmpty()) {
                loadedKeys += firstTouch ? 1 : 0;
                context.term().counters().misses++;
                context.term().ports().witness().saw(CoverageMark.LOADED_AT_ONCE);
            }
            return pages;
        }

        /** Once all briefs have come, a key that memory lacks is most likely not in the old owner's either. */
        @Override
        public boolean mayHaveBrief(int hash) {
            return !workingSet.hasBriefs()
                    && context.term().features().has(Feature.BRIEFS_ON_DEMAND)
                    && isRemote(hash)
                    && !mayHaveLocally(hash);
        }

        @Override
        public void loadBrief(PageQuery likely, int hash, Consumer<List<Page>> then) {
            RangeState.this.load(likely, hash, true, true, pages -> {
                if (!pages.isEmpty()) {
                    loadedKeys++;
                    context.term().ports().witness().saw(CoverageMark.BRIEF_FETCHED);
                }
                then.accept(pages);
            });
        }

        /** Until the inherited spans have been folded, the runs lack the last writes of earlier owners. */
        @Override
        public boolean isSurelyAbsent(byte[] key, byte[] name) {
            return lineage.isReadable()
                    && context.term().localFiles().files().isSurelyAbsent(lineage.readableState(), key, name);
        }

        @Override
        public boolean isAtHand(int hash) {
            return local || mayHaveLocally(hash);
        }

        @Override
        public boolean takePrefetchTurn() {
            return context.throttle().takePrefetchTurn();
        }
    }

    private final MigrationContext context;
    private final RangeManifest lineage;
    private final StateBackend backend;
    private final LsmMaintenance upkeep;
    private final Ancestry ancestry;
    private final LocalCacheReuse homecoming;
    private final PreviousOwners sources;
    private final OnDemandFetcher firstTouch;
    private final WorkingSetCopy workingSet;
    private final WorkingSetRestore restore;
    private final FirstDownload download;
    private final SstCopy runs;
    private final TakeoverLog takeover;
    private final Backoff readBackoff;
    private final OpenFetches openFetches = new OpenFetches();
    private final StateWaitTracker lateness = new StateWaitTracker();
    private @Nullable SpanCopy spanCopy;
    private List<Runnable> parkedLoads = new ArrayList<>();
    private @Nullable Boolean awaitsWorkingSet;

    /** Whether the disk had all its runs at the last tick. Unlike {@link #landed}, a damaged file can take this back. */
    private boolean local;

    private long loadedKeys;
    private boolean warm;
    private boolean landed;
    private boolean frozen;
    private boolean lacksSavedSet;
    private boolean closed;

    /** @param frozenCopies finds this term's closed epochs */
    public RangeState(
            MigrationContext context,
            Checkpoint start,
            Grant grant,
            List<Checkpoint> closings,
            Function<Epoch, List<Ancestor>> handed,
            Function<Epoch, Optional<RangeState>> frozenCopies,
            Runnable onLineageChanged) {
        this.ancestry = new Ancestry(grant, closings);
        this.context = context;
        this.lineage = new RangeManifest(
                start, context.term().admission(), context.term().localFiles());
        this.backend = context.term().memory().newBackend(new Misses());
        this.upkeep = new LsmMaintenance(
                context.term().ports(),
                context.term().settings(),
                lineage,
                context.term().localFiles(),
                context.term().counters(),
                new LsmMaintenance.Listener() {
                    @Override
                    public void onSnapshot(long throughCommit) {
                        backend.onFlushed(throughCommit);
                    }

                    @Override
                    public void onLineageChanged() {
                        releaseSpansIfDone();
                        onLineageChanged.run();
                    }
                });
        this.homecoming = new LocalCacheReuse(context.term().ports(), ancestry, backend, frozenCopies);
        this.sources = new PreviousOwners(context, grant, this::retryLoads);
        this.firstTouch = new OnDemandFetcher(context, sources, this::sourceFor);
        this.workingSet = new WorkingSetCopy(context, sources, ancestry, lineage.slice(), backend);
        this.takeover = new TakeoverLog(
                context.term().ports().loop(),
                start,
                grant.sources().isEmpty()
                        && !(start.layers().isEmpty() && start.spans().isEmpty()));
        this.restore = new WorkingSetRestore(context, lineage, backend, workingSet, takeover, this::retryLoads);
        this.download = new FirstDownload(context, lineage, this::tick);
        this.runs = new SstCopy(context, sources, lineage, restore);
        this.readBackoff = new Backoff(context.term().ports().loop());
        this.local = lineage.isLocal();
        if (start.layers().stream().anyMatch(context.term().localFiles().files()::isLocal)) {
            context.term().ports().witness().saw(CoverageMark.RUN_REUSED_BY_NAME);
        }
        if (grant.sources().isEmpty()) {
            download.start();
        }
        if (!start.spans().isEmpty()) {
            spanCopy = SpanCopy.start(
                    context,
                    sources,
                    start.spans(),
                    span -> sources.usable()
                            .flatMap(source -> frozenCopies.apply(source.epoch()).stream())
                            .flatMap(earlier -> earlier.partsOf(span)),
                    (spans, then) -> upkeep.foldOldestSpans(spans, kindOfFold(), then),
                    this::foldSpans);
        }
        homecoming.onHandovers(handed);
        workingSet.start(homecoming::takenUp);
    }

    /** What this frozen epoch has in memory of a span, as its writer or as an earlier heir. */
    private Stream<SpanCopy.Part> partsOf(Span span) {
        if (lineage.hasInMemory(span)) {
            List<byte[]> sections = lineage.recent().stream()
                    .filter(change -> change.commit() >= span.firstCommit())
                    .map(RangeManifest.Change::groups)
                    .toList();
            return Stream.of(new SpanCopy.Part(sections, Long.MAX_VALUE));
        }
        return spanCopy == null ? Stream.empty() : spanCopy.partsOf(span);
    }

    private void foldSpans(List<LsmMaintenance.Inherited> spans) {
        takeover.reached(TakeoverLog.Step.JOURNAL_READ);
        upkeep.foldInheritance(spans, kindOfFold(), () -> {
            takeover.reached(TakeoverLog.Step.JOURNAL_FOLDED);
            tick();
        });
    }

    public TakeoverLog takeover() {
        return takeover;
    }

    private Tasks.Kind kindOfFold() {
        return isServed() && !lateness.isProlonged() ? Tasks.Kind.UPKEEP : Tasks.Kind.RECOVERY;
    }

    public StateBackend backend() {
        return backend;
    }

    public RangeManifest lineage() {
        return lineage;
    }

    public LsmMaintenance upkeep() {
        return upkeep;
    }

    public Ancestry ancestry() {
        return ancestry;
    }

    /** Whether it was frozen while its cache still waited for the saved working set, which its successor then needs too. */
    boolean lacksSavedSet() {
        return lacksSavedSet;
    }

    WorkingSetCopy workingSet() {
        return workingSet;
    }

    OpenFetches openFetches() {
        return openFetches;
    }

    /** Whether it has no more use for earlier owners. */
    public boolean hasLanded() {
        return landed;
    }

    /** Whether its cache has all that it will get from earlier owners and from their saved working sets. */
    public boolean isWarm() {
        return warm;
    }

    /** Whether most keys will be in memory in a moment, so that calls which were started ahead would only be parked. */
    public boolean isFillingItsCache() {
        return download.isRunning() || restore.isScanning();
    }

    /** How often it has loaded a key of which the cache had nothing. */
    public long loadedKeys() {
        return loadedKeys;
    }

    /** Whether its misses have somewhere quick to go. If not, its events are waiting for the transfer, not behind it. */
    private boolean isServed() {
        return local || sources.predecessors().findAny().isPresent();
    }

    /** Says where a key is about to walk. While the working set is on its way, that brings those pages more cheaply. */
    public void prefetch(KeyHandle key, List<byte[]> names) {
        if (workingSet.isDone()) {
            backend.prefetch(key, names);
        }
    }

    public boolean mustSaveInheritanceFirst() {
        return spanCopy != null
                && spanCopy.mustBeSavedFirst(() -> upkeep.problem().isPresent());
    }

    /** Hears that the range processes nothing until it has been flushed, which it cannot be without its inherited spans. */
    public void onHeldForFlush() {
        if (spanCopy != null) {
            spanCopy.hedge();
        }
    }

    public long bytesLeft() {
        return runs.bytesLeft();
    }

    public Optional<Problem> problem(Range range) {
        return Optional.ofNullable(spanCopy)
                .flatMap(SpanCopy::lost)
                .map(span -> KafkaProblem.JOURNAL_CHECKPOINT_LOST.of(
                        range,
                        "the last writes of its earlier owner were only in partition " + span.journal()
                                + " of the journal, which has lost its tail. To go back to its last snapshot, delete the journal topic, then kill the worker that has this range,"
                                + " create the topic again, and run 'tidewater replace-journal --go-back'"))
                .or(() -> describeStoreTrouble().map(why -> StoreProblem.STATE_UNAVAILABLE.of(range, why)));
    }

    private Optional<String> describeStoreTrouble() {
        return readBackoff
                .problem()
                .map(why -> "cannot read state: " + why)
                .or(upkeep::problem)
                .or(runs::problem);
    }

    public void update(Grant grant) {
        sources.update(grant);
        ancestry.update(grant);
    }

    /** @param handed gives the ancestors that an epoch's handover listed, or none */
    public void onHandovers(Function<Epoch, List<Ancestor>> handed) {
        homecoming.onHandovers(handed);
    }

    /** Hears that the range's next event, which was read so long ago, is waiting for a miss. */
    public void onEventWaiting(long ageNanos) {
        if (local || !context.throttle().isLateForState(ageNanos)) {
            return;
        }
        lateness.onLate(ageNanos);
        if (lateness.isProlonged()) {
            workingSet.hedge();
            if (spanCopy != null && !(workingSet.hasBriefs() && parkedLoads.isEmpty())) {
                spanCopy.hedge();
            }
        }
        // A working set or a span that is on its way ends misses much sooner than the files would, and needs their
        // time.
        boolean onlyFilesHelp = workingSet.hasBriefs() && parkedLoads.isEmpty() && !isAboutToHaveWorkingSet();
        if (onlyFilesHelp) {
            runs.hurry();
        }
    }

    /** Starts whatever background work is due. */
    public void tick() {
        lateness.tick();
        firstTouch.press(lateness.isProlonged());
        releaseSpansIfDone();
        if (local) {
            firstTouch.giveUp();
        }
        local = lineage.isLocal();
        backend.spareWrites(!local && isServed());
        landed |= local && workingSet.isDone();
        homecoming.tick();
        if (!backend.isTakingUp()) {
            ancestry.forgetIfNeedless();
        }
        if (!local
                && !isServed()
                && context.throttle().isCheaperToCopy(context.term().runLoads().waitingForStore())) {
            runs.awaitAll();
        }
        if (parkedLoads.size() + context.term().runLoads().waitingForStore() >= MANY_LOADS) {
            context.throttle().hurryLostWorkingSets();
        }
        restore.startIfReady();
        if (!warm && workingSet.isDone() && !restore.isPending() && !backend.isTakingUp()) {
            warm = true;
            // Any later file is this epoch's own, and has nothing that the cache lacks.
            restore.stop();
        }
        retryLoads();
        if (!frozen) {
            if (runs.isStuckOnWorkingSet()) {
                upkeep.dropWorkingSets();
            }
            if (!download.isRunning()) {
                runs.resume();
            }
            backend.tick();
            if (!context.throttle().isPressed()) {
                upkeep.mergeIfDue();
            }
        }
    }

    /** From now on it only serves its successors. It still loads what they ask for, from wherever it can. */
    public void freeze() {
        frozen = true;
        upkeep.freeze();
        backend.freeze();
        lacksSavedSet |= restore.isPending() && context.term().features().has(Feature.PENDING_SAVED_SETS);
        workingSet.stop();
        restore.stop();
        download.stop();
        runs.stop();
        if (spanCopy != null) {
            spanCopy.freeze(!parkedLoads.isEmpty());
        }
    }

    public void close() {
        freeze();
        closed = true;
        releaseSpansIfDone();
        openFetches.declineAll("the frozen copy has been dropped");
        upkeep.close();
        sources.close();
        firstTouch.close();
        backend.close();
        lineage.close();
    }

    /** A frozen epoch only folds them. */
    private void releaseSpansIfDone() {
        if (spanCopy != null && (closed || !lineage.hasInheritedSpans() || (frozen && lineage.isReadable()))) {
            spanCopy.release();
            spanCopy = null;
        }
    }

    private void retryLoads() {
        awaitsWorkingSet = null;
        firstTouch.retry();
        List<Runnable> parked = parkedLoads;
        parkedLoads = new ArrayList<>();
        parked.forEach(Runnable::run);
    }

    private void load(PageQuery query, int hash, boolean first, boolean wantsBrief, Consumer<List<Page>> then) {
        if (closed) {
            return;
        }
        Consumer<List<Page>> loaded = pages -> {
            readBackoff.succeeded();
            if (!pages.isEmpty() && pages.getFirst().cells().length == 0) {
                context.term().ports().witness().saw(CoverageMark.ABSENCE_CACHED);
            }
            then.accept(pages);
        };
        boolean isRemote = isRemote(hash);
        if (!local && backend.loadsInFlight() == MANY_LOADS) {
            CoverageMark mark =
                    isRemote ? CoverageMark.MANY_MISSES_AT_THE_OLD_OWNER : CoverageMark.MANY_MISSES_AT_THE_TWIN;
            context.term().ports().witness().saw(mark);
        }
        if (isRemote) {
            if (frozen) {
                context.term().ports().witness().saw(CoverageMark.FETCH_FORWARDED);
            }
            RemoteMiss.Fallback fallback =
                    (isWanted, read, again) -> readRunsOrWait(query, first, isWanted, read, again);
            Request.Touch touch = new Request.Touch(context.batching().widen(query), first);
            RemoteMiss miss = new RemoteMiss(touch, hash, wantsBrief, fallback, loaded);
            if (mayHaveLocally(hash)) {
                readRuns(
                        query,
                        first,
                        () -> true,
                        loaded,
                        () -> load(query, hash, first, wantsBrief, then),
                        () -> firstTouch.fetch(miss));
            } else {
                firstTouch.fetch(miss);
            }
        } else {
            readRunsOrWait(query, first, () -> true, loaded, () -> load(query, hash, first, wantsBrief, then));
        }
    }

    private boolean isRemote(int hash) {
        return sources.hasPredecessorOf(hash) && mayFetch(hash);
    }

    private void readRunsOrWait(
            PageQuery query, boolean first, BooleanSupplier isWanted, Consumer<List<Page>> then, Runnable again) {
        if (closed) {
            return;
        } else if (lineage.isReadable() && !(backend.loadsInFlight() >= MANY_LOADS && loadsAwaitWorkingSet())) {
            readRuns(query, first, isWanted, then, again, download.isRunning() ? () -> park(query, then, again) : null);
        } else {
            park(query, then, again);
        }
    }

    private void park(PageQuery query, Consumer<List<Page>> then, Runnable again) {
        parkedLoads.add(() -> backend.cachedAnswer(query).ifPresentOrElse(then, again));
        if (spanCopy != null) {
            spanCopy.onNeeded();
        }
    }

    /** It is dear to work out for each load, so one answer serves until the parked loads are next tried. */
    private boolean loadsAwaitWorkingSet() {
        if (awaitsWorkingSet == null) {
            awaitsWorkingSet = isAboutToHaveWorkingSet();
        }
        return awaitsWorkingSet;
    }

    private boolean isAboutToHaveWorkingSet() {
        return isFillingItsCache() || runs.isAboutToHaveWorkingSet();
    }

    /** Keys land one after another as the files are copied, and a worker that is back may have had them all along. */
    private boolean mayHaveLocally(int hash) {
        return lineage.isReadable()
                && context.term().localFiles().files().mayHaveLocally(lineage.readableLayers(), hash);
    }

    /** An old owner's copy is right for every gap in memory, until one of this epoch's writes has left memory. */
    private boolean mayFetch(int hash) {
        if (!local && backend.hasEvictedWrites(hash)) {
            context.term().ports().witness().saw(CoverageMark.FETCH_AVOIDED_STALE_SOURCE);
            return false;
        }
        return !local && !closed;
    }

    /** The oldest copy that is still right, since the owners after it had little time to get the bytes, and would only ask it in turn. */
    private Optional<Grant.Source> sourceFor(int hash) {
        return mayFetch(hash)
                ? sources.oldest(source -> ancestry.isUnchangedSince(source.epoch(), hash))
                : Optional.empty();
    }

    /** A load only fills gaps, so it can pass over the runs whose writes to its key are all still in memory. Those are most of them. */
    private List<SstView> layersForGapsOf(byte[] key) {
        List<SstView> layers = lineage.readableStateThrough(backend.evictedThrough(key));
        if (layers.size() < lineage.readableState().size()) {
            context.term().ports().witness().saw(CoverageMark.RUNS_PASSED_OVER);
        }
        return layers;
    }

    /**
     * @param first whether the cache had nothing of the key. If it had, it has the saved pages too.
     * @param elsewhere see {@link SstLoads#read}
     */
    private void readRuns(
            PageQuery query,
            boolean first,
            BooleanSupplier isWanted,
            Consumer<List<Page>> then,
            Runnable again,
            @Nullable Runnable elsewhere) {
        List<SstView> layers = first ? lineage.readableLayers() : layersForGapsOf(query.key());
        List<SstView> spilled = lineage.spilledRuns();
        spilled.forEach(layer -> context.term().localFiles().hold(layer.run().name()));
        Runnable release = () -> spilled.forEach(
                layer -> context.term().localFiles().release(layer.run().name()));
        Consumer<Result<List<Page>>> onRead = result -> {
            release.run();
            switch (result) {
                case Result.Ok<List<Page>>(List<Page> pages) -> then.accept(pages);
                case Result.Failed<List<Page>> _ when !isWanted.getAsBoolean() -> again.run();
                case Result.Failed<List<Page>> failed -> {
                    openFetches.declineAll(failed.detail());
                    readBackoff.retry(failed.detail(), again);
                }
            }
        };
        context.term()
                .runLoads()
                .read(
                        layers,
                        query,
                        onRead,
                        elsewhere == null
                                ? null
                                : () -> {
                                    release.run();
                                    elsewhere.run();
                                });
    }
}
