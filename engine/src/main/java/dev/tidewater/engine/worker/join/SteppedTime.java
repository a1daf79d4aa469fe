package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.time.WatermarkRule;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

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
            thin();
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

    /**
     * Drops steps where they are closest in time, so that no part of a long backlog loses more than another. The oldest stays, or a range
     * that is always behind would never reach one.
     */
    private void thin() {
        List<Step> steps = List.copyOf(ahead);
        double[] gaps = IntStream.range(0, MAX_STEPS / 2 - 1)
                .mapToDouble(pair -> gapWithout(steps, 2 * pair + 1))
                .sorted()
                .toArray();
        ahead.clear();
        for (int i = 0; i < MAX_STEPS; i++) {
            if (i % 2 == 0 || i == MAX_STEPS - 1 || gapWithout(steps, i) > gaps[gaps.length / 2]) {
                ahead.add(steps.get(i));
            }
        }
    }

    /** A time may be the least or the greatest long. */
    private static double gapWithout(List<Step> steps, int index) {
        return (double) steps.get(index + 1).millis()
                - (double) steps.get(index - 1).millis();
    }
}
