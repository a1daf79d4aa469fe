package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.call.Emitted;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.commit.ChangedCells;
import dev.tidewater.engine.worker.commit.CombinedRecords;
import dev.tidewater.engine.worker.commit.CommitDraft;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.state.KeyHandle;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes the call whose turn it is take effect: its writes, outputs and timers all go into the draft of the next commit. */
final class CallEffects {
    private final TaskContext taskContext;
    private final CommitDraft draft;
    private final TermCounters counters;
    private final RangeInput input;
    private final RangeState state;
    private final ChangedCells changes;
    private final CallWindow window;
    private final RangeMarks marks;
    private final @Nullable RangeTimers timers;

    CallEffects(
            TaskContext taskContext,
            RangeInput input,
            RangeState state,
            ChangedCells changes,
            CallWindow window,
            RangeMarks marks,
            @Nullable RangeTimers timers) {
        this.taskContext = taskContext;
        this.draft = taskContext.draft();
        this.counters = taskContext.termContext().counters();
        this.input = input;
        this.state = state;
        this.changes = changes;
        this.window = window;
        this.marks = marks;
        this.timers = timers;
    }

    /** Whether more of a key's events are to be expected in this commit, so that its call had best put off encoding. */
    boolean isHot(KeyHandle key) {
        return changes.mayPutOffEncoding(key);
    }

    /** For the event at the head of the input. */
    void acceptEvent(KeyHandle key) {
        accept(key, null);
    }

    void acceptTimer(KeyHandle key, KeyedTimer timer) {
        // First, since the call may have set the same timer again.
        dropTimer(key, timer);
        accept(key, timer);
    }

    /** Deletes the timer whose turn it is. Nothing that its call did counts. */
    void dropTimer(KeyHandle key, KeyedTimer timer) {
        Objects.requireNonNull(timers).onFired(key, timer);
    }

    /** Deletes the timer whose turn it is without calling the job, and may set another in the same commit. */
    void replaceTimer(KeyHandle key, KeyedTimer timer, Optional<Timer> successor) {
        window.skip(timer);
        dropTimer(key, timer);
        successor.ifPresent(next -> Objects.requireNonNull(timers).write(key, next, true, Optional.empty()));
    }

    private void accept(KeyHandle key, @Nullable KeyedTimer timer) {
        JobCall<?, ?> done = window.headCall();
        changes.add(key, done.writes());
        counters.draftMetrics.add(done.metrics());
        changes.addOutputs(key, uncombined(key, timer));
        if (timers != null) {
            timers.write(key, done.timers(), window.fixedTimes());
        }
        if (!done.prefetches().isEmpty()) {
            state.prefetch(key, done.prefetches());
        }
    }

    /** The head's records, less those that the draft holds back to combine them. */
    private List<Emitted> uncombined(KeyHandle key, @Nullable KeyedTimer timer) {
        List<Emitted> emitted = window.headCall().emitted();
        CombinedRecords combined = draft.combined();
        if (!combined.isActive()
                || emitted.isEmpty()
                || window.headCall().lookups().hasPassedOnAnEarlierTime()) {
            return emitted;
        }
        int partition =
                timer == null ? input.headBatch().partition() : input.range().partition();
        long offset = timer == null ? input.headBatch().records().offsets()[input.headIndex()] : 0;
        return combined.holdBack(
                emitted,
                new EmittingCall(taskContext.running(), partition, offset, timer, marks.markedThrough(key.hash())));
    }
}
