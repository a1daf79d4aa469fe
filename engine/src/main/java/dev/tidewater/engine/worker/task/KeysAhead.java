package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.RunAheadBudget;
import dev.tidewater.engine.worker.state.StateBackend;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Loads a range's cold keys before their calls start, from wherever they are: an old owner, the disk or the store. To park a call costs as
 * much as several events, and to start later ones ahead of their turns costs more.
 *
 * <p>Say that a read brings 200 events, and the first has a cold key. The range asks for that key, and a {@linkplain #scan scan} asks for
 * those of the other 199 that are cold too. After one round trip all 200 run in order, as if nothing had been missing. In a backlog the scan
 * keeps ahead of the calls for as long as it finds cold keys.
 *
 * <p>It does the same for the timers of one instant, which a {@link TimerScan} finds.
 *
 * <p>This is only a help. A call that finds less than it needs misses as usual.
 */
final class KeysAhead {
    private static final int MAX_KEYS = 1024;

    /** Timers cost less than events, and so need a longer lead for the same round trip. */
    private static final int MAX_TIMERS = 4096;

    private static final int TIMERS_PER_COPY = 256;

    /** About half a millisecond's work. */
    private static final int RECORDS_PER_SCAN = 1024;

    /** A key that a scan has asked for, with the {@linkplain RangeInput#headRank rank} of its event. */
    private record Asked(long rank, long bytes) {}

    private final RangeInput input;
    private final StateBackend backend;
    private final RangeKeys keys;
    private final RunAheadBudget.Share share;
    private final TermCounters counters;
    private final CoverageSink witness;
    private final UsualMisses missesOfEvents = new UsualMisses();
    private final UsualMisses missesOfTimers = new UsualMisses();

    /** Those whose events have yet to come to the head. Nothing keeps them in the cache, so they must be few enough to last there. */
    private final Deque<Asked> asked = new ArrayDeque<>();

    private final TimerScan timers;

    private long askedBytes;
    private int recordsLeft;

    /** @param share limits the bytes that are asked for, but is not charged with them */
    KeysAhead(
            TaskContext taskContext,
            RangeInput input,
            StateBackend backend,
            RangeKeys keys,
            RunAheadBudget.Share share) {
        this.input = input;
        this.backend = backend;
        this.keys = keys;
        this.share = share;
        this.timers = new TimerScan(backend, input.range().slice(), taskContext.wake());
        this.counters = taskContext.termContext().counters();
        this.witness = taskContext.termContext().ports().witness();
    }

    UsualMisses missesOf(PendingCall.Work work) {
        return work instanceof PendingCall.OfEvent ? missesOfEvents : missesOfTimers;
    }

    /** Whether an event had better wait for its key than start. */
    boolean shouldAwait(KeyHandle key) {
        return !missesOfEvents.queries().isEmpty() && key.isCold();
    }

    /** The same for a timer whose turn it is. Unless a scan has seen to its key, the next one begins there. */
    boolean shouldAwait(KeyHandle key, KeyedTimer timer) {
        if (missesOfTimers.queries().isEmpty() || !key.isCold()) {
            return false;
        }
        if (!timers.isUnderWay() || !(key.isLoading() || missesOfTimers.owesSample())) {
            timers.beginAfter(timer, key.hash());
        }
        return true;
    }

    void onFired(KeyedTimer timer) {
        timers.onFired(timer);
    }

    boolean isAheadOfTimers() {
        return timers.isUnderWay();
    }

    /** As {@link #scan}, for timers. */
    boolean scanTimers() {
        recordsLeft = RECORDS_PER_SCAN;
        // Each scan begins by copying cells, so it waits until it can take many.
        if (timers.isUnderWay() && hasRoomForTimers(TIMERS_PER_COPY)) {
            timers.advance(key -> {
                if (backend.lacks(Keys.hash(key), key, 0, key.length)) {
                    askIfCold(backend.open(key), missesOfTimers);
                }
                return --recordsLeft > 0 && hasRoomForTimers(0);
            });
        }
        return recordsLeft == 0;
    }

    private boolean hasRoomForTimers(int more) {
        long lead = timers.lead() == 0 ? 0 : timers.lead() + more;
        return lead < MAX_TIMERS
                && !missesOfTimers.queries().isEmpty()
                && hasRoomForLoad(lead * (CellNames.USUAL_BYTES + missesOfTimers.bytes()));
    }

    /** Loads a cold key's usual pages, of which there must be some, unless they are on their way. */
    void load(KeyHandle key, UsualMisses misses, Runnable then) {
        List<PageQuery> queries = misses.queries();
        if (!key.isLoading()) {
            queries.forEach(_ -> witness.saw(CoverageMark.LOADED_BEFORE_CALL));
            counters.misses += queries.size();
        }
        backend.loadKey(key, queries, then);
    }

    /** Whether the calls have yet to reach some key that a scan has asked for. */
    boolean isAhead() {
        while (!asked.isEmpty() && (input.isEmpty() || asked.getFirst().rank() < input.headRank())) {
            askedBytes -= asked.removeFirst().bytes();
        }
        return !asked.isEmpty();
    }

    /** Asks for the cold keys of records that it has not seen yet. Returns whether it could go on at once. */
    boolean scan() {
        if (missesOfEvents.queries().isEmpty() || (isAhead() && !hasRoom())) {
            return false;
        }
        recordsLeft = RECORDS_PER_SCAN;
        input.lookAhead(RangeInput.Seeker.KEYS, _ -> true, (batch, index, rank, _, _) -> {
            boolean hasAsked = askIfCold(batch, index, rank);
            return --recordsLeft > 0 && (!hasAsked || hasRoom());
        });
        return recordsLeft == 0;
    }

    void clear() {
        timers.stop();
        asked.clear();
        askedBytes = 0;
    }

    private boolean hasRoom() {
        return asked.size() < MAX_KEYS && hasRoomForLoad(askedBytes);
    }

    /** Samples show only small keys, but the backend's guess rises with the first large one that comes. */
    private boolean hasRoomForLoad(long leadBytes) {
        return backend.hasRoomForLoad() && share.hasRoomToStart(Math.max(leadBytes, backend.expectedBytes()));
    }

    private boolean askIfCold(InputBatch batch, int index, long rank) {
        Records records = batch.records();
        boolean isLacking = !records.isOversized(index)
                && keys.hasKey(records, index)
                && backend.lacks(
                        batch.hashes()[index], records.data(), records.keyStarts()[index], records.keyLengths()[index]);
        KeyHandle key = isLacking ? keys.keyIfCallable(batch, index) : null;
        if (key == null || !askIfCold(key, missesOfEvents)) {
            return false;
        }
        asked.add(new Asked(rank, key.footprint() + missesOfEvents.bytes()));
        askedBytes += asked.getLast().bytes();
        return true;
    }

    private boolean askIfCold(KeyHandle key, UsualMisses misses) {
        if (!key.isCold() || key.isLoading() || misses.reservesForSample()) {
            return false;
        }
        witness.saw(CoverageMark.KEY_LOADED_AHEAD);
        load(key, misses, () -> {});
        return true;
    }
}
