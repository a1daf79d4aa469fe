package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputQueue;

/**
 * The progress of a range that reads one of the job's inputs. It has come to a time once it has reached an end of its partition that
 * was asked for at that time. An empty read would not do, since a deposed leader gives those while its successor takes records.
 */
public final class ConfirmedEnds implements InputProgress {
    private final InputQueue input;
    private final ProgressClock clock;
    private final Staircase ends = new Staircase();
    private boolean asking;
    private boolean isOwed;
    private long wantedMillis = WatermarkRule.NONE;

    ConfirmedEnds(InputQueue input, ProgressClock clock) {
        this.input = input;
        this.clock = clock;
    }

    /**
     * Does nothing while the last question is open. If this one fails, the next round asks again.
     *
     * @param isWanted whether a join waits for the answer. If not, it is not passed on, and so costs no commit
     */
    public void ask(Ports ports, Partition source, boolean isWanted, Runnable onAnswer) {
        isOwed |= isWanted;
        if (asking || input.isBlocked()) {
            return;
        }
        asking = true;
        long askedMillis = clock.passedEverywhereMillis();
        if (isOwed) {
            wantedMillis = askedMillis;
            isOwed = false;
        }
        ports.log().extent(source, answer -> {
            asking = false;
            if (answer instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                ends.add(extent.end(), askedMillis);
                onAnswer.run();
            }
        });
    }

    @Override
    public long deliveredMillis() {
        return Math.min(reachedMillis(), wantedMillis);
    }

    /** The records that it has yet to process were sent after this time. */
    long reachedMillis() {
        return ends.advanceTo(input.position());
    }
}
