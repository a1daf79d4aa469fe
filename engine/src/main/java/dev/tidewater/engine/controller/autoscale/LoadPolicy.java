package dev.tidewater.engine.controller.autoscale;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Sizes a job by the rate at which its input arrives, which, unlike the rate of processing, does not depend on that size. It
 * grows once a load has lasted for most of a window, and shrinks only to the peak of a long calm. A shrink that it soon has to
 * undo makes the next calm twice as long. journal/decisions/autoscaling.md has the traces behind the numbers.
 */
public final class LoadPolicy {
    private static final int SAMPLES_PER_WINDOW = 12;
    private static final int CATCH_UP_WINDOWS = 5;

    /** @param eventsPerWorker what each worker should get in a second, with room left for a move or a failover */
    public record Limits(int least, int most, long eventsPerWorker) {
        public Limits {
            if (least < 1 || most < least || eventsPerWorker < 1) {
                throw new IllegalArgumentException(
                        "the least size must be 1 or more, the greatest no less than that, and the rate above zero");
            }
        }

        @Override
        public String toString() {
            return least + " to " + most + " workers at " + eventsPerWorker + " events/s each";
        }
    }

    /** The first two are shares of what the job's workers should get; the others count windows. */
    record Tuning(double growAbove, double shrinkBelow, int calm, int longestCalm) {
        static final Tuning DEFAULT = new Tuning(1.1, 0.85, 20, 160);
    }

    /** @param mean the rate over the window that ends here */
    private record Sample(long nanos, long arrived, long backlog, double rate, double mean) {}

    private final Limits limits;
    private final long windowNanos;
    private final Tuning tuning;

    /** Newest first. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private int size = -1;
    private long resizedNanos;
    private boolean shrankLast;
    private int calmWindows;

    public LoadPolicy(Limits limits, Duration window) {
        this(limits, window, Tuning.DEFAULT);
    }

    LoadPolicy(Limits limits, Duration window, Tuning tuning) {
        this.limits = limits;
        this.windowNanos = window.toNanos();
        this.tuning = tuning;
        this.calmWindows = tuning.calm();
    }

    /**
     * @param arrived how many records the input has had, counted from any fixed point
     * @param backlog how many of them wait for want of workers
     */
    public void observe(long nowNanos, long arrived, long backlog) {
        Sample last = samples.peekFirst();
        if (last == null) {
            samples.addFirst(new Sample(nowNanos, arrived, backlog, 0, 0));
        } else if (nowNanos - last.nanos() >= windowNanos / SAMPLES_PER_WINDOW) {
            Sample windowAgo = since(nowNanos - windowNanos).stream().reduce(last, (_, older) -> older);
            samples.addFirst(new Sample(
                    nowNanos, arrived, backlog, rate(last, nowNanos, arrived), rate(windowAgo, nowNanos, arrived)));
            if (samples.size() > (tuning.longestCalm() + 1) * SAMPLES_PER_WINDOW) {
                samples.removeLast();
            }
        }
    }

    /**
     * The size that the job should have now. Whoever gave it its present one, that stands for a window at least.
     *
     * @param floor a further least size, or 0
     */
    public int advise(long nowNanos, int present, int floor) {
        noteSize(nowNanos, present);
        int least = Math.max(floor, limits.least());
        if (present == 0) {
            return least;
        }
        List<Sample> recent = since(nowNanos - windowNanos);
        if (recent.isEmpty() || !hasWatched(nowNanos, 1)) {
            return present;
        }
        double capacity = (double) present * limits.eventsPerWorker();
        long backlog = recent.stream().mapToLong(Sample::backlog).min().orElseThrow();
        double catchUp = backlog * 1e9 / (CATCH_UP_WINDOWS * windowNanos);
        // The median ignores a burst that the job takes in its stride, but it also ignores senders that only send in
        // bursts.
        double median = recent.stream().mapToDouble(Sample::rate).sorted().toArray()[(recent.size() - 1) / 2];
        double lasting = Math.max(median, backlog > capacity ? recent.getFirst().mean() : 0) + catchUp;
        int advice = present;
        if (lasting > tuning.growAbove() * capacity) {
            advice = workersFor(lasting);
        } else if (hasWatched(nowNanos, calmWindows)
                && peak(nowNanos, calmWindows) + catchUp < tuning.shrinkBelow() * capacity) {
            // The oldest window still holds the end of whatever load has just passed, which would make two shrinks of
            // one.
            advice = workersFor(peak(nowNanos, Math.max(1, calmWindows - 1)) + catchUp);
        }
        return Math.clamp(advice, least, limits.most());
    }

    private void noteSize(long nowNanos, int present) {
        if (present == size) {
            return;
        }
        if (present > size && shrankLast) {
            boolean regretted = nowNanos - resizedNanos < tuning.longestCalm() * windowNanos;
            calmWindows = regretted ? Math.min(2 * calmWindows, tuning.longestCalm()) : tuning.calm();
        }
        shrankLast = present < size;
        size = present;
        resizedNanos = nowNanos;
    }

    private boolean hasWatched(long nowNanos, int windows) {
        return nowNanos - Math.max(resizedNanos, samples.getLast().nanos()) >= windows * windowNanos;
    }

    private double peak(long nowNanos, int windows) {
        return since(nowNanos - windows * windowNanos).stream()
                .mapToDouble(Sample::mean)
                .max()
                .orElseThrow();
    }

    private List<Sample> since(long nanos) {
        List<Sample> found = new ArrayList<>();
        for (Sample sample : samples) {
            if (sample.nanos() < nanos) {
                break;
            }
            found.add(sample);
        }
        return found;
    }

    private int workersFor(double eventsPerSecond) {
        return (int) Math.ceil(eventsPerSecond / limits.eventsPerWorker());
    }

    private static double rate(Sample from, long nowNanos, long arrived) {
        return (arrived - from.arrived()) * 1e9 / (nowNanos - from.nanos());
    }
}
