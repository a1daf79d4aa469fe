package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.call.RunningCall;
import dev.tidewater.engine.worker.commit.CombinedRecords;
import org.jspecify.annotations.Nullable;

/** A call that has taken effect: that of a timer if it has one, and else that of the record at the offset. */
record EmittingCall(
        RunningCall running,
        int partition,
        long offset,
        @Nullable KeyedTimer timer,
        long markedThrough) implements CombinedRecords.Emitter {
    @Override
    public void enter() {
        if (timer == null) {
            running.enter(partition, offset);
        } else {
            running.enter(partition, timer);
        }
    }

    @Override
    public void leave() {
        running.leave();
    }
}
