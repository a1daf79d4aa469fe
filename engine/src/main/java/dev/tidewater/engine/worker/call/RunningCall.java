package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.time.BoundedLateness;
import dev.tidewater.engine.time.KeyedTimer;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Which record or timer the job's code is running for. The loop writes it around every call, and another thread reads it when
 * the loop has not come back. The writes have no fence, so they cost next to nothing; a reader may believe only what it has
 * seen stay the same for a while.
 */
public final class RunningCall {
    /** @param inTimestamp whether the code is doing what any range may have to do to learn the record's event time */
    public record Place(CallSite site, boolean inTimestamp) {}

    private static final long NONE = -1;
    private static final long TIMER = -2;
    private static final long VIEW = -3;

    private final AtomicLong offset = new AtomicLong(NONE);
    private final Stages stages;
    private final CallTrace trace;
    private final Runnable onContextUsed = this::endJudging;
    private int partition;
    private boolean ahead;
    private byte[] viewed = new byte[0];
    private boolean inTimestamp;
    private @Nullable KeyedTimer timer;

    public RunningCall(Stages stages, CallTrace trace) {
        this.trace = trace;
        this.stages = stages;
    }

    /** @param jobPartition as the job numbers them */
    public void enter(int jobPartition, long recordOffset) {
        trace(inTimestamp ? CallTrace.TIMESTAMP : CallTrace.RECORD, jobPartition, recordOffset);
        offset.setRelease(recordOffset);
    }

    /** Says of the call that is entered next that it runs on state which earlier calls may still change. */
    public void markAhead() {
        ahead = true;
    }

    /**
     * Says of the call that is entered next that its record may raise the watermark. Until it uses its context it does what a dry
     * call would, so if it hangs there, the partition's other ranges must be kept from hanging too.
     */
    public void markJudging(JobCall<?, ?> call) {
        inTimestamp = true;
        call.whenContextIsUsed(onContextUsed);
    }

    public void enterView(int jobPartition, byte[] key) {
        viewed = key;
        trace(CallTrace.VIEW, jobPartition, CallSite.hashOf(key));
        offset.setRelease(VIEW);
    }

    public void enter(int jobPartition, KeyedTimer due) {
        timer = due;
        trace(CallTrace.TIMER, jobPartition, CallSite.hashOf(due.name()));
        offset.setRelease(TIMER);
    }

    /** Passes the call's outcome on. */
    public Outcome leave(Outcome outcome) {
        leave();
        return outcome;
    }

    public void leave() {
        offset.setRelease(NONE);
        ahead = false;
        inTimestamp = false;
        trace.leave();
    }

    /** Reads a record's event time, which runs the job's codec and its timestamp function. Another call may have been entered. */
    public long timeOf(BoundedLateness.Timestamps timestamps, int jobPartition, Records records, int index) {
        long outer = offset.getPlain();
        boolean outerAhead = ahead;
        boolean outerInTimestamp = inTimestamp;
        inTimestamp = true;
        enter(jobPartition, records.offsets()[index]);
        long millis = timestamps.of(records, index);
        leave();
        ahead = outerAhead;
        inTimestamp = outerInTimestamp;
        if (outer == TIMER) {
            enter(jobPartition, Objects.requireNonNull(timer));
        } else if (outer != NONE) {
            enter(jobPartition, outer);
        }
        return millis;
    }

    /** May be called on any thread. */
    public Optional<Place> place() {
        return site().map(site -> new Place(site, inTimestamp));
    }

    private void endJudging() {
        inTimestamp = false;
        enter(partition, offset.getPlain());
    }

    private void trace(int kind, int jobPartition, long which) {
        partition = jobPartition;
        trace.enter(ahead && !inTimestamp ? kind + CallTrace.AHEAD : kind, jobPartition, which);
    }

    private Optional<CallSite> site() {
        long at = offset.getAcquire();
        if (at == VIEW) {
            return Optional.of(stages.siteOfView(partition, viewed));
        }
        if (at == TIMER) {
            return Optional.ofNullable(timer).map(due -> stages.siteOf(partition, due));
        }
        return at == NONE ? Optional.empty() : Optional.of(stages.siteOf(partition, at));
    }
}
