package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.worker.broadcast.CallLookups;
import dev.tidewater.engine.worker.join.AlignedJoin;
import dev.tidewater.engine.worker.join.ConfirmedEnds;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.JoinInput;
import dev.tidewater.engine.worker.join.JoinState.HeldEvent;
import dev.tidewater.engine.worker.join.JoinTimer;
import dev.tidewater.engine.worker.join.Joins;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The part of a {@link JobCall} that serves joins: it puts the {@link AlignedJoin} before the function, and passes the call's {@link SourceTime} on. */
final class JoinCall<K, V> {
    private final Joins joins;
    private final int stageNumber;
    private final AlignedJoin<K, V> join;
    private final CallLookups lookups;
    private @Nullable InputProgress range;
    private @Nullable HeldEvent released;

    JoinCall(Joins joins, int stageNumber, AlignedJoin<K, V> join, CallLookups lookups) {
        this.lookups = lookups;
        this.joins = joins;
        this.stageNumber = stageNumber;
        this.join = join;
    }

    void begin() {
        range = joins.progressIn(stageNumber);
        released = null;
    }

    void clear() {
        range = null;
        released = null;
    }

    /** Returns false if the record is for the stage's function itself. */
    boolean takeRecord(K key, int hash, V value, Records records, int index) throws Exception {
        if (range instanceof JoinInput input) {
            join.onRecord(input, key, hash, value, lookups.turn(), records, index);
            return true;
        }
        return false;
    }

    /** See {@link AlignedJoin#onTimer}. */
    Optional<HeldEvent> takeTimer(JoinTimer timer) {
        released = join.onTimer(input(), timer).orElse(null);
        return released();
    }

    void join(K key, HeldEvent event) throws Exception {
        join.join(input(), key, event);
    }

    Optional<HeldEvent> released() {
        return Optional.ofNullable(released);
    }

    /** @param records has the call's record, unless it has a timer */
    byte[] envelope(
            byte[] value,
            int output,
            long timestampMillis,
            @Nullable Timer timer,
            @Nullable Records records,
            int index) {
        if (!joins.needsSourceIn(output)) {
            return joins.lookupsNeedSourceIn(output)
                    ? lookups.withTurn(Envelope.ofEvent(timestampMillis, lookups.passOn(), value))
                    : Envelope.ofEvent(timestampMillis, value);
        }
        SourceTime source = timer != null ? sourceOf(timer) : sourceOf(Objects.requireNonNull(records), index);
        byte[] envelope = joins.envelope(output, timestampMillis, source, value);
        return joins.lookupsNeedSourceIn(output) ? lookups.withTurn(envelope) : envelope;
    }

    private SourceTime sourceOf(Timer timer) {
        return released != null ? released.source() : joins.newSource(timer.atMillis(), Stamper.OTHER, range);
    }

    private SourceTime sourceOf(Records records, int index) {
        return range instanceof ConfirmedEnds ends
                ? joins.newSource(records, index, ends)
                : Envelope.sourceOf(records, index);
    }

    private @Nullable JoinInput input() {
        return range instanceof JoinInput input ? input : null;
    }
}
