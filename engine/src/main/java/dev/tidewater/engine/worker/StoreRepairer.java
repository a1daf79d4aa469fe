package dev.tidewater.engine.worker;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.ScrubStatus;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.engine.storage.sst.Damage;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstFiles;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.worker.lsm.LocalSstFiles;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.term.TermContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts back what the store has lost or damaged, from this worker's disk. A file that is whole is uploaded again. After a split a worker may
 * have only its own part of one, and then the range writes that part as a new run.
 *
 * <p>The files that an earlier term left on the disk stay until the controller has seen that the store lacks nothing, and the new owners have read their runs there.
 * They also stay while the worker may yet be given their ranges back. Nothing says how old such a file is or whether it is whole, so it is trusted only as far as its checksums have been read.
 */
final class StoreRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRepairer.class);

    /** The disk counts as full once it has refused a write, or lacked room for state, before each of so many notices in a row. */
    private static final int NOTICES_UNTIL_FULL = 3;

    /** A worker with no ranges keeps its old files for this many move deadlines. By then their ranges have landed elsewhere. */
    private static final int DEADLINES_TO_GET_RANGES_BACK = 2;

    private final Ports ports;
    private final Collection<RangeTask> ranges;
    private final long hopefulUntilNanos;
    private final int blockBytes;
    private final LocalSstFiles localFiles;
    private final Supplier<Restatement> restatement;
    private final Set<String> leftovers;
    private final Deque<SstFile> waiting = new ArrayDeque<>();
    private List<Damage> damage = List.of();
    private Set<String> lostNames = Set.of();
    private Optional<String> inRepair = Optional.empty();
    private boolean hasStoreAllItsFiles;
    private long refusedWrites;
    private int noticesWhileFull;

    StoreRepairer(
            TermContext termContext,
            List<String> leftovers,
            Collection<RangeTask> ranges,
            Supplier<Restatement> restatement) {
        this.ports = termContext.ports();
        this.ranges = ranges;
        this.hopefulUntilNanos = ports.loop().nanos()
                + DEADLINES_TO_GET_RANGES_BACK
                        * termContext.settings().moveDeadline().toNanos();
        this.blockBytes = termContext.settings().blockBytes();
        this.localFiles = termContext.localFiles();
        this.restatement = restatement;
        localFiles.cache().alwaysKeep(name -> lostNames.contains(name) || inRepair.equals(Optional.of(name)));
        this.leftovers = localFiles.leftovers();
        this.leftovers.addAll(leftovers);
        this.leftovers.forEach(localFiles::hold);
        this.leftovers.forEach(localFiles.files()::markUnchecked);
    }

    /** A range holds its own files once it has begun. */
    private boolean mayGetRangesBack() {
        return ports.loop().nanos() < hopefulUntilNanos
                && (ranges.isEmpty() || ranges.stream().anyMatch(RangeTask::isWaiting));
    }

    /** Whether a file that an earlier term left here could be the last copy. Its range's new owner may not have fetched it yet. */
    boolean mayHoldALastCopy() {
        return !leftovers.isEmpty() && !hasStoreAllItsFiles;
    }

    void onLost(List<SstFile> missing, ScrubStatus scrub) {
        damage = scrub.damage();
        List<SstFile> lost = Stream.concat(missing.stream(), damage.stream().map(Damage::run))
                .distinct()
                .toList();
        hasStoreAllItsFiles = lost.isEmpty();
        long refused = localFiles.refusedWrites();
        noticesWhileFull = refused > refusedWrites || localFiles.cache().leftOutBytes() > 0 ? noticesWhileFull + 1 : 0;
        refusedWrites = refused;
        // The reading can take hours, for which a disk that stays full would hold up its ranges.
        boolean mayBeNeeded = scrub.unread() || mayGetRangesBack();
        if (lost.isEmpty() && (!mayBeNeeded || noticesWhileFull >= NOTICES_UNTIL_FULL)) {
            leftovers.forEach(localFiles::release);
            leftovers.clear();
        }
        lostNames = lost.stream().map(SstFile::name).collect(Collectors.toSet());
        localFiles.toRewrite().retainAll(lostNames);
        waiting.clear();
        lost.stream().filter(run -> !localFiles.isBeingDeleted(run.name())).forEach(waiting::add);
        repairNext();
    }

    private void repairNext() {
        while (inRepair.isEmpty() && !waiting.isEmpty()) {
            SstFile run = waiting.removeFirst();
            if (leftovers.contains(run.name()) || localFiles.files().isLocal(new SstView(run, run.slice()))) {
                repair(run);
            } else {
                rewrite(run);
            }
        }
    }

    private void rewrite(SstFile run) {
        if (localFiles.isHeld(run.name()) && localFiles.toRewrite().add(run.name())) {
            ports.witness().saw(CoverageMark.LOST_RUN_REWRITTEN);
        }
    }

    private void repair(SstFile run) {
        inRepair = Optional.of(run.name());
        localFiles.hold(run.name());
        SstView whole = new SstView(run, run.slice());
        List<SstView> ownParts = restatement.get().checkpoints().stream()
                .flatMap(checkpoint -> checkpoint.layers().stream())
                .filter(layer -> layer.run().equals(run) && !localFiles.files().isLocal(layer))
                .toList();
        Optional<Damage> known =
                damage.stream().filter(it -> it.run().equals(run)).findFirst();
        Tasks.Task<List<SstView>> task = () -> {
            if (ports.store().size(run.name()).equals(OptionalLong.of(run.size()))
                    && !(known.isPresent() && known.get().isIn(ports.store()::read))) {
                return List.of(whole);
            }
            if (!isIntact(whole)) {
                return ownParts.stream().filter(this::isIntact).toList();
            }
            ports.store().upload(run.name(), ports.disk(), run.size());
            LOG.warn("Uploaded {} again, which the store had lost or damaged", run.name());
            return List.of(whole);
        };
        ports.tasks().submit(Tasks.Kind.UPKEEP, task, result -> {
            // After a failure the controller names the run again.
            if (result instanceof Result.Ok<List<SstView>>(List<SstView> intact)) {
                if (intact.contains(whole)) {
                    ports.witness()
                            .saw(
                                    leftovers.contains(run.name())
                                            ? CoverageMark.LOST_RUN_UPLOADED_AFTER_RESTART
                                            : CoverageMark.LOST_RUN_UPLOADED);
                } else {
                    intact.forEach(localFiles.files()::markLocal);
                    rewrite(run);
                }
            }
            localFiles.release(run.name());
            inRepair = Optional.empty();
            repairNext();
        });
    }

    /** Reads all of a layer from the disk, with no cache that could hide damage. */
    private boolean isIntact(SstView layer) {
        SstFiles files = new SstFiles(ports.disk(), ports.store(), blockBytes, 0);
        files.markLocal(layer);
        try {
            files.scan(layer, _ -> true);
        } catch (IOException e) {
            return false;
        }
        return files.isLocal(layer);
    }
}
