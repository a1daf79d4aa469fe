package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.controller.autoscale.Workload.Condition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToDoubleFunction;

/**
 * Sizes a job so that its workers are about 70% busy with the {@link Workload} that arrives, which does not depend on that size.
 *
 * <p>It grows once a load has lasted for most of a window. It shrinks to the peak of a calm of several windows, in which the job was never
 * behind, blind or moving. A shrink that it soon has to undo makes the next calm twice as long. A job that stays behind, as
 * a blocked one does, has no calm. It keeps its workers, but stops asking for those that have not come and are needed no more.
 *
 * <p>Workers may be full at a lower share, as when they wait for a service. The policy then grows by what they have shown that they can
 * do, and stops if that gains nothing. It comes back down from there in small steps. journal/decisions/autoscaling.md has the days behind
 * the numbers.
 */
public final class LoadPolicy {
    /** The rest is room for a move or a failover. */
    static final double BUSY_SHARE = 0.7;

    private static final int SAMPLES_PER_WINDOW = 12;
    private static final int CATCH_UP_WINDOWS = 5;

    /** Ranges report their load as a mean over about this long, which may be more than a window. */
    private static final long REPORTS_LAG_NANOS = Duration.ofSeconds(8).toNanos();

    /** The most that one step changes the size by on a guess of what workers can do. */
    private static final int BOLDEST_FACTOR = 2;

    /** Whatever filled the workers may have passed, so each calm credits them with this much more. It is enough for one shrink. */
    private static final double RECOVERY = 1.2;

    /** A growth has helped if the work that is done has risen by this share of what the new workers should add. */
    private static final double WORTHWHILE_GAIN = 0.25;

    /** @param eventsPerWorker the most that each worker should get in a second, however little they cost */
    public record Limits(int least, int most, OptionalLong eventsPerWorker) {
        public Limits {
            if (least < 1 || most < least || eventsPerWorker.orElse(1) < 1) {
                throw new IllegalArgumentException(
                        "the least size must be 1 or more, the greatest no less than that, and the rate above zero");
            }
        }

        public Limits(int least, int most) {
            this(least, most, OptionalLong.empty());
        }

        public Limits(int least, int most, long eventsPerWorker) {
            this(least, most, OptionalLong.of(eventsPerWorker));
        }

        @Override
        public String toString() {
            return least + " to " + most + " workers"
                    + (eventsPerWorker.isPresent()
                            ? " at up to " + eventsPerWorker.getAsLong() + " events/s each"
                            : "");
        }
    }

    /** The first two are shares of what the job's workers should get; the others count windows. */
    record Tuning(double growAbove, double shrinkBelow, int calm, int longestCalm) {
        static final Tuning DEFAULT = new Tuning(1.1, 0.85, 5, 160);
    }

    /** @param load the mean since the sample before */
    private record Sample(long nanos, Workload load) {}

    /** The means over the window that ends here. */
    private record Mean(long nanos, double work, double eventsPerSecond) {}

    /** A job whose workers were full, just before it grew. */
    private record Before(int size, double busy) {}

    private final Limits limits;
    private final long windowNanos;
    private final long reconnectNanos;
    private final Tuning tuning;
    private final List<Workload> unsampled = new ArrayList<>();

    /** The last window's, newest first. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    /** Those of the present calm, newest first. */
    private final Deque<Mean> means = new ArrayDeque<>();

    private Condition condition = Condition.BLIND;
    private int size = -1;

    /** How many of that size have come. One that has failed since still counts, so a new leader must assume that all had. */
    private int arrived;

    private long resizedNanos;
    private long calmSinceNanos = Long.MIN_VALUE;
    private boolean shrankLast;
    private int calmWindows;
    private Before beforeGrowth = new Before(0, 0);

    /** How busy a worker can be, as far as is known, and when that was last changed. */
    private double ceiling = 1;

    private long ceilingNanos;

    /** @param reconnectTime how long senders may need to come back after an outage */
    public LoadPolicy(Limits limits, Duration window, Duration reconnectTime) {
        this(limits, window, reconnectTime, Tuning.DEFAULT);
    }

    LoadPolicy(Limits limits, Duration window, Duration reconnectTime, Tuning tuning) {
        this.limits = limits;
        this.windowNanos = window.toNanos();
        this.reconnectNanos = reconnectTime.toNanos();
        this.tuning = tuning;
        this.calmWindows = tuning.calm();
    }

    public void observe(long nowNanos, Workload load) {
        condition = load.condition();
        if (samples.isEmpty() || condition.compareTo(Condition.PRESSED) > 0) {
            restartCalm(condition == Condition.BLIND ? nowNanos + reconnectNanos : nowNanos);
        }
        if (condition == Condition.KEEPING_UP && nowNanos - resizedNanos >= windowNanos && !isFull()) {
            beforeGrowth = new Before(0, 0);
        }
        unsampled.add(load);
        if (samples.isEmpty() || nowNanos - samples.getFirst().nanos() >= windowNanos / SAMPLES_PER_WINDOW) {
            sample(nowNanos);
            followCeiling(nowNanos);
        }
    }

    /**
     * The size that the job should have now. Whoever gave it its present one, that stands for a window at least.
     *
     * @param present the size that it wants
     * @param working how many workers it has
     * @param floor a further least size, or 0
     */
    public int advise(long nowNanos, int present, int working, int floor) {
        noteSize(nowNanos, present);
        arrived = Math.min(present, Math.max(arrived, working));
        int least = Math.max(floor, limits.least());
        if (present == 0) {
            return least;
        }
        if (samples.isEmpty() || nowNanos - resizedNanos < windowNanos) {
            return present;
        }
        int grown = grown(present);
        return Math.clamp(grown > present ? grown : shrunk(nowNanos, present), least, limits.most());
    }

    private int grown(int present) {
        List<Workload> window = loadsOfLast(windowNanos);
        double backlog = median(window, Workload::backlog);
        double catchUp = backlog * 1e9 / (CATCH_UP_WINDOWS * windowNanos);
        // The median ignores a burst that the job takes in its stride, but it also ignores senders that only send in
        // bursts.
        double work = Math.max(median(window, Workload::work), backlog > 0 ? mean(window, Workload::work) : 0);
        double events = median(window, Workload::eventsPerSecond);
        if (workersToGrowTo(present, work, catchUp, events) <= tuning.growAbove() * present) {
            return present;
        }
        // A load that has only just filled most of the window is better known by its end.
        List<Workload> latest = loadsOfLast(windowNanos / 2);
        return (int) Math.ceil(workersToGrowTo(
                present,
                Math.max(work, median(latest, Workload::work)),
                catchUp,
                Math.max(events, median(latest, Workload::eventsPerSecond))));
    }

    /** Catching up may use the room that is kept for a failover. */
    private double workersToGrowTo(int present, double work, double catchUp, double events) {
        double workers = hasGrownInVain(present) ? 0 : Math.max(work / BUSY_SHARE, work + catchUp);
        if (isFull()) {
            workers = Math.max(workers, Math.min(workers / ceiling, BOLDEST_FACTOR * present));
        }
        return Math.max(workers, workersByRate(events));
    }

    /** The limit is then elsewhere, or the machines have not come. */
    private boolean hasGrownInVain(int present) {
        return beforeGrowth.size() > 0
                && median(loadsOfLast(windowNanos), Workload::busy)
                        < beforeGrowth.busy() * (1 + WORTHWHILE_GAIN * ((double) present / beforeGrowth.size() - 1));
    }

    private int shrunk(long nowNanos, int present) {
        if (loadsOfLast(windowNanos).stream().allMatch(this::isBehindButNotForWantOfWorkers)) {
            return arrived;
        }
        if (condition != Condition.KEEPING_UP || nowNanos - calmSinceNanos < calmWindows * windowNanos) {
            return present;
        }
        // The calm's start still holds the end of whatever load has just passed, which would make two shrinks of one.
        int staleWindows = (int) Math.ceilDiv(REPORTS_LAG_NANOS, windowNanos);
        return peak(nowNanos, calmWindows) < tuning.shrinkBelow() * present
                ? (int) Math.ceil(Math.max(
                        peak(nowNanos, Math.max(1, calmWindows - staleWindows)), (double) present / BOLDEST_FACTOR))
                : present;
    }

    private boolean isBehindButNotForWantOfWorkers(Workload load) {
        return load.condition() == Condition.BEHIND
                && load.fullShare() == 0
                && load.backlog() == 0
                && workersFor(load.work(), load.eventsPerSecond()) <= arrived;
    }

    /** In workers. */
    private double peak(long nowNanos, int windows) {
        return means.stream()
                .takeWhile(mean -> mean.nanos() >= nowNanos - windows * windowNanos)
                .mapToDouble(mean -> workersFor(mean.work(), mean.eventsPerSecond()))
                .max()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private double workersFor(double work, double events) {
        return Math.max(work / (BUSY_SHARE * ceiling), workersByRate(events));
    }

    private double workersByRate(double events) {
        return limits.eventsPerWorker().isPresent()
                ? events / limits.eventsPerWorker().getAsLong()
                : 0;
    }

    private void noteSize(long nowNanos, int present) {
        if (present == size) {
            return;
        }
        if (present > size && shrankLast) {
            boolean regretted = nowNanos - resizedNanos < tuning.longestCalm() * windowNanos;
            calmWindows = regretted ? Math.min(2 * calmWindows, tuning.longestCalm()) : tuning.calm();
        }
        beforeGrowth = present > size && size > 0 && isFull()
                ? new Before(size, median(loadsOfLast(windowNanos), Workload::busy))
                : new Before(0, 0);
        arrived = size < 0 ? present : arrived;
        shrankLast = present < size;
        size = present;
        resizedNanos = nowNanos;
        restartCalm(nowNanos);
    }

    private void restartCalm(long nanos) {
        calmSinceNanos = Math.max(calmSinceNanos, nanos);
        means.clear();
    }

    private void sample(long nowNanos) {
        Workload mean = new Workload(
                mean(unsampled, Workload::work),
                mean(unsampled, Workload::backlog),
                mean(unsampled, Workload::eventsPerSecond),
                mean(unsampled, Workload::busy),
                median(unsampled, Workload::fullShare),
                condition);
        unsampled.clear();
        samples.addFirst(new Sample(nowNanos, mean));
        samples.removeIf(sample -> nowNanos - sample.nanos() >= windowNanos);
        List<Workload> window = loadsOfLast(windowNanos);
        means.addFirst(new Mean(nowNanos, mean(window, Workload::work), mean(window, Workload::eventsPerSecond)));
        while (nowNanos - means.getLast().nanos() > tuning.longestCalm() * windowNanos) {
            means.removeLast();
        }
    }

    private void followCeiling(long nowNanos) {
        List<Workload> window = loadsOfLast(windowNanos);
        if (isFull()) {
            // Shares are averages, which come up to a new level from below.
            ceiling = window.stream().mapToDouble(Workload::fullShare).max().orElseThrow();
            ceilingNanos = nowNanos;
        } else if (nowNanos - Math.max(ceilingNanos, calmSinceNanos) >= calmWindows * windowNanos) {
            double shown = mean(window, Workload::busy) / Math.max(1, size);
            ceiling = Math.min(1, RECOVERY * Math.max(ceiling, shown));
            ceilingNanos = nowNanos;
        }
    }

    /** Whether most workers have been, for most of a window. */
    private boolean isFull() {
        return !samples.isEmpty() && median(loadsOfLast(windowNanos), Workload::fullShare) > 0;
    }

    /** Counted back from the newest sample, which is always among them. */
    private List<Workload> loadsOfLast(long nanos) {
        long newestNanos = samples.getFirst().nanos();
        return samples.stream()
                .takeWhile(sample -> newestNanos - sample.nanos() < nanos)
                .map(Sample::load)
                .toList();
    }

    private static double mean(List<Workload> loads, ToDoubleFunction<Workload> figure) {
        return loads.stream().mapToDouble(figure).average().orElseThrow();
    }

    private static double median(List<Workload> loads, ToDoubleFunction<Workload> figure) {
        return loads.stream().mapToDouble(figure).sorted().toArray()[(loads.size() - 1) / 2];
    }
}
