package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Request.ReadWorkingSet.Pass;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Brings what the old owners had in memory, which ends most misses long before the files land. It is only a help.
 *
 * <p>The first pass brings a brief of each key, which is enough for its next calls. The second brings their read-ahead, at leisure.
 * An old owner that gave the range up before it had every brief says so, and those before it are then asked too.
 *
 * <p>A range that has been on this worker before asks only for what the caches that it left here lack. It goes on where those epochs
 * stopped, and has the later owners leave out the keys that they got from here and never changed.
 */
final class WorkingSetCopy {
    private static final int END = Integer.MAX_VALUE;

    private record PassOf(Epoch source, Pass pass) {}

    private final MigrationContext context;
    private final PreviousOwners sources;
    private final Ancestry ancestry;
    private final Slice slice;
    private final StateBackend backend;
    private final Set<Source> asked = new HashSet<>();
    private final List<Source> owingRest = new ArrayList<>();
    private final Map<PassOf, Integer> positions = new HashMap<>();
    private Function<Source, Optional<WorkingSetCopy>> takenUp = _ -> Optional.empty();
    private Pass pass = Pass.BRIEFS;
    private int running;
    private boolean stopped;
    private boolean failed;
    private boolean isOverdue;
    private boolean lacksKeys;

    WorkingSetCopy(
            MigrationContext context, PreviousOwners sources, Ancestry ancestry, Slice slice, StateBackend backend) {
        this.context = context;
        this.sources = sources;
        this.ancestry = ancestry;
        this.slice = slice;
        this.backend = backend;
    }

    /** @param here finds a source's own copy, if its cache is on this worker and is taken up in place */
    void start(Function<Source, Optional<WorkingSetCopy>> here) {
        takenUp = here;
        failed = sources.predecessors()
                        .mapToLong(source ->
                                source.range().slice().intersect(slice).width())
                        .sum()
                < slice.width();
        sources.predecessors().forEach(this::ask);
    }

    void stop() {
        stopped = true;
        lacksKeys |= !hasBriefs();
    }

    boolean isDone() {
        return running == 0;
    }

    boolean hasBriefs() {
        return pass == Pass.REST || isDone();
    }

    /** Says that events have long been waiting for the briefs, so that the saved working set comes from the store as after a failover. */
    void hedge() {
        if (!hasBriefs()) {
            isOverdue = true;
            context.throttle().hurryLostWorkingSets();
            sources.usable().forEach(source -> context.throttle().relief().spare(source.address()));
        }
    }

    /** Whether some of the range's keys have no old owner that would send their pages in good time. */
    boolean needsSavedCopy() {
        return failed || (isOverdue && !hasBriefs());
    }

    /** Whether earlier owners may have keys in memory that this epoch has not. */
    boolean lacksKeys() {
        return lacksKeys;
    }

    private void ask(Source source) {
        if (!asked.add(source)) {
            return;
        }
        if (takenUp.apply(source).isPresent()) {
            lacksKeys = true;
            askThoseBefore(source);
        } else {
            running++;
            resume(source);
        }
    }

    private void askThoseBefore(Source later) {
        nearestBefore(later).forEach(this::ask);
    }

    /** Only the nearest: each of them says whether to go further back. */
    private List<Source> nearestBefore(Source later) {
        Slice wanted = later.range().slice().intersect(slice);
        List<Source> nearest = new ArrayList<>();
        for (Source source : sources.usable().toList()) {
            Slice held = source.range().slice();
            if (source.epoch().compareTo(later.epoch()) < 0
                    && held.overlaps(wanted)
                    && ancestry.epochs().contains(source.epoch())
                    && nearest.stream().noneMatch(it -> it.range().slice().covers(held.intersect(wanted)))) {
                nearest.add(source);
            }
        }
        return nearest;
    }

    private void resume(Source source) {
        Slice wanted = source.range().slice().intersect(slice);
        int position = sources.usable()
                .flatMap(other -> takenUp.apply(other).stream())
                .filter(earlier -> earlier.slice.covers(wanted))
                .mapToInt(earlier -> earlier.positions.getOrDefault(new PassOf(source.epoch(), pass), 0))
                .max()
                .orElse(0);
        lacksKeys |= position > 0;
        pull(source, position);
    }

    /** The epochs here whose caches lack nothing that an earlier owner has. */
    private List<Epoch> wholeCachesBefore(Source source) {

        return sources.usable()
                .filter(earlier -> earlier.epoch().compareTo(source.epoch()) < 0)
                .filter(earlier -> takenUp.apply(earlier)
                        .filter(copy ->
                                !copy.lacksKeys || nearestBefore(earlier).isEmpty())
                        .isPresent())
                .map(Source::epoch)
                .toList();
    }

    private void pull(Source source, int position) {
        if (stopped || !context.term().memory().canEvictForMore()) {
            onSourceDone();
            return;
        }
        List<Epoch> held = wholeCachesBefore(source);
        lacksKeys |= !held.isEmpty();
        Request.ReadWorkingSet request =
                new Request.ReadWorkingSet(source.epoch(), slice, position, Optional.of(pass), held);
        CopyRank rank = pass == Pass.BRIEFS ? CopyRank.WORKING_SET : CopyRank.READ_AHEAD;
        sources.askPaced(
                rank,
                source,
                request,
                Response.WorkingSet.class,
                () -> !stopped,
                this::onSourceDone,
                answer -> answer.ifPresentOrElse(piece -> absorb(rank, source, piece), this::onFailure));
    }

    /** A piece that is left half taken counts as not asked for. */
    private void absorb(CopyRank rank, Source source, Response.WorkingSet piece) {
        Iterator<PackedKey> keys = piece.packedKeys().iterator();
        context.throttle().absorb(rank, () -> {
            if (stopped) {
                onSourceDone();
                return false;
            }
            for (int bytes = 0; keys.hasNext() && bytes < MigrationSource.WORKING_SET_BYTES_PER_SLICE; ) {
                PackedKey key = keys.next();
                bytes += key.key().length + key.pages().length;
                take(source, key);
            }
            if (!keys.hasNext()) {
                onPieceTaken(source, piece);
            }
            return keys.hasNext();
        });
    }

    private void onPieceTaken(Source source, Response.WorkingSet piece) {
        positions.put(new PassOf(source.epoch(), pass), piece.nextPosition() >= 0 ? piece.nextPosition() : END);
        failed |= piece.lacksSavedSet();
        if (pass == Pass.BRIEFS && piece.lacksKeys()) {
            askThoseBefore(source);
        }
        if (piece.nextPosition() >= 0) {
            pull(source, piece.nextPosition());
            return;
        }
        if (pass == Pass.BRIEFS) {
            owingRest.add(source);
        }
        onSourceDone();
    }

    private void onFailure() {
        failed |= pass == Pass.BRIEFS;
        lacksKeys |= pass == Pass.BRIEFS;
        onSourceDone();
    }

    private void onSourceDone() {
        if (--running == 0 && pass == Pass.BRIEFS) {
            pass = Pass.REST;
            running = owingRest.size();
            owingRest.forEach(this::resume);
        }
    }

    private void take(Source source, PackedKey key) {
        context.term().counters().movedBytes += key.pages().length;
        if (!ancestry.isUnchangedSince(source.epoch(), Keys.hash(key.key()))) {
            context.term().ports().witness().saw(CoverageMark.STALE_WORKING_SET_KEY_REFUSED);
        } else if (pass == Pass.BRIEFS) {
            backend.inherit(key);
        } else {
            if (backend.isTakingUp()) {
                // Its brief may lie in a frozen cache.
                backend.inherit(key);
            }
            backend.inheritRest(key);
        }
    }
}
