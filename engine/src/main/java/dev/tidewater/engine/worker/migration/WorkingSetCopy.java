package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Grant.Source;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.worker.cache.RangeCache;
import java.util.function.Predicate;

/** Brings what the old owners had in memory, which ends most misses long before the runs land. It is only a help. */
final class WorkingSetCopy {
    private final TermContext facilities;
    private final PreviousOwners sources;
    private final Slice slice;
    private final RangeCache cache;
    private int running;
    private boolean stopped;
    private boolean failed;

    WorkingSetCopy(TermContext facilities, PreviousOwners sources, Slice slice, RangeCache cache) {
        this.facilities = facilities;
        this.sources = sources;
        this.slice = slice;
        this.cache = cache;
    }

    /** @param isHere whether a source's cache is on this worker, and is taken up in place */
    void start(Predicate<Source> isHere) {
        failed = sources.predecessors()
                        .mapToLong(source ->
                                source.range().slice().intersect(slice).width())
                        .sum()
                < slice.width();
        sources.predecessors().filter(isHere.negate()).forEach(source -> {
            running++;
            pull(source, 0);
        });
    }

    void stop() {
        stopped = true;
    }

    boolean isDone() {
        return running == 0;
    }

    /** Whether some of the range's keys have no old owner that would send their pages. */
    boolean hasFailed() {
        return failed;
    }

    private void pull(Source source, int position) {
        if (stopped || position < 0 || !facilities.memory().canEvictForMore()) {
            running--;
            return;
        }
        Request.ReadWorkingSet request = new Request.ReadWorkingSet(source.epoch(), slice, position);
        sources.askPaced(CopyRank.WORKING_SET, source, request, Response.WorkingSet.class, answer -> {
            failed |= answer.isEmpty();
            answer.ifPresent(piece -> piece.packedKeys().forEach(this::take));
            pull(source, answer.map(Response.WorkingSet::nextPosition).orElse(-1));
        });
    }

    private void take(PackedKey key) {
        cache.inherit(key);
        facilities.tally().movedBytes += key.pages().length;
    }
}
