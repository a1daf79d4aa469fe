package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstFiles.CopyPlan;
import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.storage.sst.SstGaps;
import dev.tidewater.engine.storage.sst.SstVerifier;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.lsm.RangeManifest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Copies to this disk the runs of a lineage that it lacks, values first and newest first, and of each only the pieces that the range
 * needs. Every piece comes from an earlier owner if one will give it and is not {@linkplain SourceRelief spared}, and from the store if not, unless the disk has it intact already. The same work replaces
 * a local file that has turned out to be damaged.
 */
final class SstCopy {
    private static final List<ColumnFamily> IN_ORDER_OF_COPYING =
            List.of(ColumnFamily.VALUES, ColumnFamily.WORKING_SET, ColumnFamily.ENTRIES);

    private static final int PIECES_IN_FLIGHT = 8;

    /** The store takes longer to answer than a worker does, and has no other ranges to be fair to. */
    private static final int PIECES_IN_FLIGHT_FROM_STORE = 16;

    /** Most of the layers that events wait for are small, and take a few round trips each. Other layers come one at a time from each old owner. */
    private static final int MAX_LAYERS_AT_ONCE = 6;

    /** A request to the store costs about as much as a chunk's bytes do. */
    private static final int CHUNKS_PER_LARGE_PIECE = 4;

    /** From the store, pieces grow with the rate, to 4 MiB by default. A low rate still gets small ones, which come evenly. */
    private static final int MAX_CHUNKS_PER_REQUEST = 16;

    private static final int REQUESTS_PER_SECOND = 25;

    /** A request to a worker costs a busy loop as much as a chunk's bytes cost other threads. At this rate, larger pieces delay nothing else on the link. */
    private static final long FAST_BYTES_PER_SECOND = 24 << 20;

    private static final int CHUNKS_PER_FAST_PIECE = 3;

    /** An array of a megabyte would take a whole region of a worker's heap. */
    private static final int MAX_FAST_PIECE_BYTES = 768 << 10;

    private static final int CHECKED_BYTES_PER_TASK = 16 << 20;
    private static final long AWAITED_NANOS = Duration.ofMillis(250).toNanos();

    private final MigrationContext context;
    private final PreviousOwners sources;
    private final RangeManifest lineage;
    private final WorkingSetRestore restore;
    private final Backoff backoff;

    /** If one of these is missing again it was damaged, maybe already at its source, so the next copy is the store's. */
    private final Set<SstView> copied = new HashSet<>();

    private final List<LayerCopy> current = new ArrayList<>();
    private boolean stopped;
    private boolean allAwaited;
    private long awaitedUntilNanos = Long.MIN_VALUE;

    /** As of the last {@link #resume}. */
    private long lastBytesLeft;

    SstCopy(MigrationContext context, PreviousOwners sources, RangeManifest lineage, WorkingSetRestore restore) {
        this.context = context;
        this.sources = sources;
        this.lineage = lineage;
        this.restore = restore;
        this.backoff = new Backoff(context.term().ports().loop());
    }

    /** Whether a layer has more old entries than events will soon read, so that its copy should pass by the page cache. */
    static boolean isHistory(SstView layer, Settings settings) {
        return layer.run().family() == ColumnFamily.ENTRIES && layer.bytes() > settings.snapshotJournalBytes();
    }

    /** Says that events are late because their misses have far to go, which only this copy can end. */
    void hurry() {
        awaitedUntilNanos = context.term().ports().loop().nanos() + AWAITED_NANOS;
    }

    /** From now on every layer that comes from the store counts as a lost working set, for which misses wait. */
    void awaitAll() {
        allAwaited = true;
    }

    void resume() {
        List<SstView> missing = missing();
        lastBytesLeft = bytesLeftOf(missing);
        allAwaited &= lastBytesLeft > 0;
        if (current.isEmpty()) {
            // The last copy is over, if only because a merge replaced its layer, and so are its troubles.
            backoff.succeeded();
        }
        List.copyOf(current).forEach(copy -> copy.route.takeBackOverdue(isAwaited()));
        while (!missing.isEmpty() && !stopped && current.size() < MAX_LAYERS_AT_ONCE) {
            Optional<SstView> next = nextOf(missing);
            if (next.isEmpty()) {
                return;
            }
            current.add(new LayerCopy(next.get()));
            current.getLast().start();
        }
    }

    void stop() {
        stopped = true;
        List.copyOf(current).forEach(LayerCopy::end);
    }

    /** Whether a read does better to wait for what it is bringing from the store: the saved working set, a few values, or the little that is left. */
    boolean isAboutToHaveWorkingSet() {
        return problem().isEmpty() && current.stream().anyMatch(LayerCopy::isWorthWaitingFor);
    }

    boolean isStuckOnWorkingSet() {
        return problem().isPresent()
                && current.stream()
                        .anyMatch(copy ->
                                copy.layer.run().family() == ColumnFamily.WORKING_SET && isInLineage(copy.layer));
    }

    long bytesLeft() {
        return bytesLeftOf(missing());
    }

    private long bytesLeftOf(List<SstView> missing) {
        long bytes = 0;
        for (SstView part : missing) {
            bytes += part.bytes();
        }
        for (LayerCopy copy : current) {
            bytes -= copy.copiedBytes;
        }
        return Math.max(0, bytes);
    }

    Optional<String> problem() {
        return backoff.problem().map(why -> "cannot copy a run: " + why);
    }

    /** Each old owner sends only at the pace that its own part needs, so all must send at the same time. */
    private Optional<SstView> nextOf(List<SstView> missing) {
        Set<Optional<Address>> owners = new HashSet<>();
        for (SstView part : missing) {
            if (context.term().localFiles().isBeingDeleted(part.run().name()) || isBeingCopied(part)) {
                continue;
            }
            Optional<Address> owner = oldOwnerOf(part);
            if (owners.add(owner) && (hasAskedForAll(owner) || (restore.awaits(part) && isAboutToHaveWorkingSet()))) {
                return Optional.of(part);
            }
        }
        return Optional.empty();
    }

    private boolean isBeingCopied(SstView part) {
        for (LayerCopy copy : current) {
            if (copy.layer.run().equals(part.run())) {
                return true;
            }
        }
        return false;
    }

    /** The earliest, since later ones may have had no time to copy the part. */
    private Optional<Address> oldOwnerOf(SstView part) {
        return sources.oldest(source -> source.range().slice().covers(part.slice()))
                .map(Source::address);
    }

    /** That owner's next layer then begins, so that the link is not idle while its root is on its way. */
    private boolean hasAskedForAll(Optional<Address> oldOwner) {
        return current.stream()
                .allMatch(copy -> copy.hasAskedForAll || !oldOwnerOf(copy.layer).equals(oldOwner));
    }

    private boolean isAwaited() {
        return context.term().ports().loop().nanos() < awaitedUntilNanos;
    }

    /**
     * Parts of layers, in the order in which they are copied. A join makes one layer again of a run that a split had parted, but each old
     * owner has only its own part. Every range asks this in each tick, for all its layers.
     */
    private List<SstView> missing() {
        List<SstView> missing = new ArrayList<>();
        for (ColumnFamily family : IN_ORDER_OF_COPYING) {
            for (SstView layer : lineage.layers(family)) {
                if (isMissing(layer)) {
                    addMissingParts(layer, missing);
                }
            }
        }
        return missing;
    }

    private void addMissingParts(SstView layer, List<SstView> missing) {
        int end = layer.slice().until();
        for (int from = layer.slice().from(); from < end; ) {
            int until = Math.min(end, sources.predecessorsBoundAfter(from));
            SstView part = new SstView(layer.run(), new Slice(from, until));
            if (part.slice().equals(layer.slice()) || isMissing(part)) {
                missing.add(part);
            }
            from = until;
        }
    }

    private boolean isMissing(SstView layer) {
        return !context.term().localFiles().files().isLocal(layer)
                && !context.term().localFiles().cache().isLeftOut(layer);
    }

    private boolean isInLineage(SstView part) {
        for (SstView layer : lineage.layers(part.run().family())) {
            if (layer.run().equals(part.run()) && layer.slice().covers(part.slice())) {
                return true;
            }
        }
        return false;
    }

    private final class LayerCopy {
        private final SstView layer;
        private final String name;

        private final LayerRoute route;

        private final Deque<Extent> toCopy = new ArrayDeque<>();
        private CopiedPrefix prefix = new CopiedPrefix(CopyPlan.NONE);
        private boolean hasReadStore;
        private int inFlight;
        private long copiedBytes;
        private boolean lacksRoot;
        private boolean hasAskedForAll;
        private boolean ended;

        LayerCopy(SstView layer) {
            this.layer = layer;
            this.name = layer.run().name();
            this.route =
                    new LayerRoute(context, sources, layer, () -> copied.contains(layer), () -> restore.awaits(layer));
        }

        void start() {
            context.term().localFiles().hold(name);
            if (context.term().localFiles().mayHave(name)) {
                fillGaps();
            } else {
                int chunkBytes = chunkBytes();
                copy(SstFiles.rootOf(layer.run()), bytes -> SstFiles.planCopy(layer, bytes, chunkBytes));
            }
        }

        /** What is on the disk may be the last good copy of its part, so only what fails its checksums is written over. */
        private void fillGaps() {
            int chunkBytes = chunkBytes();
            inspect(
                    () -> SstGaps.open(layer, context.term().ports().disk()::read, chunkBytes)
                            .map(this::advance),
                    gaps -> gaps.ifPresentOrElse(this::fill, this::copyRoot));
        }

        private void copyRoot() {
            lacksRoot = true;
            int chunkBytes = chunkBytes();
            copy(SstFiles.rootOf(layer.run()), bytes -> {
                // This fails if the root is damaged.
                var _ = SstFiles.extentsOf(layer, bytes, chunkBytes);
                return CopyPlan.NONE;
            });
        }

        private SstGaps advance(SstGaps gaps) {
            gaps.advance(CHECKED_BYTES_PER_TASK);
            return gaps;
        }

        private void fill(SstGaps gaps) {
            if (gaps.isDone()) {
                toCopy.addAll(gaps.found());
                copyMore();
            } else {
                inspect(() -> advance(gaps), this::fill);
            }
        }

        private <T> void inspect(Tasks.Task<T> task, Consumer<T> then) {
            context.term().ports().tasks().submit(kindOfTask(), task, result -> {
                if (ended || !isWanted()) {
                    end();
                    return;
                }
                switch (result) {
                    case Result.Ok<T>(T value) -> then.accept(value);
                    case Result.Failed<T> failed -> backoff.retry(failed.detail(), this::fillGaps);
                }
            });
        }

        private boolean isWanted() {
            return isInLineage(layer) && !context.term().localFiles().cache().isLeftOut(layer);
        }

        /** Other entries only make misses cheaper, and must not hold up the working set's threads. */
        private Tasks.Kind kindOfTask() {
            boolean isNeededByAll = layer.run().family() != ColumnFamily.ENTRIES || restore.awaits(layer);
            return context.throttle().isUnpaced(rank()) && isNeededByAll ? Tasks.Kind.RECOVERY : Tasks.Kind.UPKEEP;
        }

        private int chunkBytes() {
            return context.term().settings().transferChunkBytes() * (isLostWorkingSet() ? CHUNKS_PER_LARGE_PIECE : 1);
        }

        void end() {
            if (!ended) {
                ended = true;
                current.remove(this);
                context.term().localFiles().release(name);
            }
        }

        /** Reads a piece's bytes for the further pieces that they name. */
        private interface Sequel {
            CopyPlan of(byte[] bytes) throws IOException;
        }

        private void copy(Extent piece, Sequel sequel) {
            inFlight++;
            attempt(piece, sequel);
        }

        private void attempt(Extent piece, Sequel sequel) {
            context.throttle().ask(this::rank, piece.length(), answered -> {
                // A merge can replace a layer that was damaged while the merge was reading it.
                if (ended || !isWanted()) {
                    answered.run();
                    end();
                    return;
                }
                route.source().ifPresentOrElse(source -> fromSource(source, piece, sequel, answered), () -> {
                    // Most of a store's delay is its own, so its pieces say little about any queue.
                    answered.run();
                    fromStore(piece, sequel);
                });
            });
        }

        boolean isWorthWaitingFor() {
            long fewBytes = context.term().settings().snapshotJournalBytes() / 2;
            return isLostWorkingSet()
                    && (allAwaited
                            || restore.awaits(layer)
                            || (layer.run().family() == ColumnFamily.VALUES && layer.bytes() <= fewBytes));
        }

        private CopyRank rank() {
            return isLostWorkingSet() ? CopyRank.LOST_WORKING_SET : CopyRank.ofFiles(isAwaited(), lastBytesLeft);
        }

        /** Events will ask for their keys' values, and for entries that were read or written lately. */
        private boolean isLostWorkingSet() {
            long snapshotBytes = context.term().settings().snapshotJournalBytes();
            long mostBytes = layer.run().family() == ColumnFamily.VALUES ? 4 * snapshotBytes : snapshotBytes / 8;
            return (!route.hasHolder() && (allAwaited || layer.bytes() <= mostBytes))
                    || (route.source().isEmpty() && restore.awaits(layer));
        }

        private void fromSource(Source source, Extent piece, Sequel sequel, Runnable answered) {
            Runnable again = () -> attempt(piece, sequel);
            // Another copy may be good, and there is no reason to wait before asking for it.
            Consumer<String> onBadCopy = _ -> {
                route.passOver(source);
                again.run();
            };
            route.ask(
                    source,
                    piece,
                    isAwaited(),
                    answered,
                    bytes -> write(Tasks.Kind.COPY, piece, sequel, () -> bytes, onBadCopy),
                    again);
        }

        private void fromStore(Extent piece, Sequel sequel) {
            hasReadStore = true;
            context.term().ports().witness().saw(CoverageMark.RUN_COPIED_FROM_STORE);
            context.term().counters().twinReads++;
            ObjectStore store = context.term().ports().store();
            SstVerifier.Copy stored = isLostWorkingSet() ? store::read : store::readInBulk;
            boolean standsIn = route.hasHolder();
            write(kindOfTask(), piece, sequel, () -> stored.read(name, piece.position(), piece.length()), why -> {
                route.onStoreFailed();
                if (standsIn) {
                    attempt(piece, sequel);
                } else {
                    backoff.retry(why, () -> attempt(piece, sequel));
                }
            });
        }

        private void write(
                Tasks.Kind kind, Extent piece, Sequel sequel, Tasks.Task<byte[]> content, Consumer<String> onFailure) {
            if (ended) {
                return;
            }
            Tasks.Task<CopyPlan> task = () -> {
                byte[] bytes = content.run();
                CopyPlan more = sequel.of(bytes);
                context.term().localFiles().write(name, piece.position(), bytes);
                if (isHistory(layer, context.term().settings())) {
                    context.term().ports().disk().onCopied(name, piece.position() + bytes.length);
                }
                return more;
            };
            context.term().localFiles().hold(name);
            context.term().ports().tasks().submit(kind, task, result -> {
                switch (result) {
                    case Result.Ok<CopyPlan>(CopyPlan more) -> written(piece, more);
                    case Result.Failed<CopyPlan> failed -> onFailure.accept(failed.detail());
                }
                context.term().localFiles().release(name);
            });
        }

        private void written(Extent piece, CopyPlan more) {
            if (ended || context.term().localFiles().cache().isLeftOut(layer)) {
                end();
                return;
            }
            backoff.succeeded();
            inFlight--;
            copiedBytes += piece.length();
            context.term().counters().movedBytes += piece.length();
            toCopy.addAll(more.pieces());
            if (more.pieces().isEmpty()) {
                prefix.onWritten(piece).ifPresent(this::markLocal);
            } else {
                prefix = new CopiedPrefix(more);
            }
            if (lacksRoot) {
                lacksRoot = false;
                fillGaps();
            } else {
                copyMore();
            }
        }

        private void copyMore() {
            boolean hasSource = route.source().isPresent();
            int most = hasSource ? PIECES_IN_FLIGHT : PIECES_IN_FLIGHT_FROM_STORE;
            while (inFlight < most && !toCopy.isEmpty()) {
                copy(nextPiece(hasSource ? mostBytesFromSource() : mostBytesFromStore()), bytes -> CopyPlan.NONE);
            }
            if (inFlight == 0) {
                finish();
            } else if (toCopy.isEmpty() && !hasAskedForAll) {
                hasAskedForAll = true;
                resume();
            }
        }

        /** What events wait for is packed on the loops, and so stays small. */
        private long mostBytesFromSource() {
            boolean isFast = context.throttle().recentBytesPerSecond() >= FAST_BYTES_PER_SECOND;
            return isFast && !isAwaited()
                    ? Math.min((long) CHUNKS_PER_FAST_PIECE * chunkBytes(), MAX_FAST_PIECE_BYTES)
                    : 0;
        }

        private long mostBytesFromStore() {
            return isLostWorkingSet()
                    ? chunkBytes()
                    : Math.min(
                            context.throttle().recentBytesPerSecond() / REQUESTS_PER_SECOND,
                            (long) MAX_CHUNKS_PER_REQUEST * chunkBytes());
        }

        /** Joins neighbours, up to a size. */
        private Extent nextPiece(long most) {
            Extent piece = toCopy.removeFirst();
            while (!toCopy.isEmpty()
                    && toCopy.getFirst().position() == piece.position() + piece.length()
                    && piece.length() + (long) toCopy.getFirst().length() <= most) {
                piece = new Extent(
                        piece.position(), piece.length() + toCopy.removeFirst().length());
            }
            return piece;
        }

        private void markLocal(Slice served) {
            context.term().localFiles().files().markLocal(new SstView(layer.run(), served));
        }

        private void finish() {
            markLocal(layer.slice());
            copied.removeIf(part -> !isInLineage(part));
            copied.add(layer);
            if (hasReadStore) {
                context.term().localFiles().downloads().onDownloaded(layer);
            }
            end();
            restore.startIfReady();
            resume();
        }
    }
}
