package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.time.WatermarkRule;
import java.util.ArrayDeque;
import java.util.Deque;

/** A time that rises as a position is reached. It forgets steps rather than grow without bound, which only makes the time rise later. */
public final class SteppedTime {
    static final int MAX_STEPS = 512;

    private record Step(long position, long millis) {}

    private final Deque<Step> ahead = new ArrayDeque<>();
    private long reachedMillis = WatermarkRule.NONE;

    /** Says that the time is at least this from a position on. Times must be given in order. */
    public void add(long position, long millis) {
        while (!ahead.isEmpty() && ahead.getLast().position() >= position) {
            ahead.removeLast();
        }
        if (ahead.size() == MAX_STEPS) {
            dropEveryOther();
        }
        ahead.add(new Step(position, millis));
    }

    /** The time never falls, even if the position does. */
    public long advanceTo(long position) {
        while (!ahead.isEmpty() && ahead.getFirst().position() <= position) {
            reachedMillis = Math.max(reachedMillis, ahead.removeFirst().millis());
        }
        return reachedMillis;
    }

    /** The time at a position that is yet to be reached. */
    public long at(long position) {
        long millis = reachedMillis;
        if (!ahead.isEmpty() && ahead.getFirst().position() <= position) {
            for (Step step : ahead) {
                if (step.position() > position) {
                    break;
                }
                millis = Math.max(millis, step.millis());
            }
        }
        return millis;
    }

    private void dropEveryOther() {
        for (int i = 0; i < MAX_STEPS / 2; i++) {
            ahead.add(ahead.removeFirst());
            ahead.removeFirst();
        }
    }
}
