package dev.tidewater.engine.controller.autoscale;

import java.time.Duration;
import java.util.Optional;

/**
 * What a controller may decide without an operator. All of a job's controllers should be told the same.
 *
 * @param useAllWorkers whether the job's size is simply the number of workers that have joined and are warm
 * @param schedule sets the job's size or, with {@code load}, the least that it may be
 * @param window how long a load or a hot spot must last to be acted on
 * @param followGrowth whether a stage whose input gains partitions goes on by itself, where that is safe
 */
public record Scaling(
        boolean useAllWorkers,
        Optional<Schedule> schedule,
        Optional<LoadPolicy.Limits> load,
        boolean spreadHotRanges,
        Duration window,
        boolean followGrowth) {
    /** How {@link #describe} names {@code useAllWorkers}. */
    public static final String ALL_WORKERS = "all workers";

    public static final Scaling MANUAL =
            new Scaling(false, Optional.empty(), Optional.empty(), false, Duration.ofMinutes(1));

    public Scaling(
            boolean useAllWorkers,
            Optional<Schedule> schedule,
            Optional<LoadPolicy.Limits> load,
            boolean spreadHotRanges,
            Duration window) {
        this(useAllWorkers, schedule, load, spreadHotRanges, window, true);
    }

    public Scaling {
        if (useAllWorkers && (schedule.isPresent() || load.isPresent())) {
            throw new IllegalArgumentException(
                    "a job that uses all its workers cannot also follow a schedule or its load");
        }
        if (load.isPresent()
                && schedule.isPresent()
                && schedule.get().mostWorkers() > load.get().most()) {
            throw new IllegalArgumentException(
                    "the schedule asks for " + schedule.get().mostWorkers() + " workers, but the job may have only "
                            + load.get().most());
        }
    }

    public Scaling followingGrowth(boolean follows) {
        return new Scaling(useAllWorkers, schedule, load, spreadHotRanges, window, follows);
    }

    /** For the status. */
    public String describe() {
        if (useAllWorkers) {
            return ALL_WORKERS;
        }
        Optional<String> bySchedule = schedule.map(it -> "schedule " + it);
        return load.map(it -> "load, " + it
                        + bySchedule.map(text -> ", no fewer than the " + text).orElse(""))
                .or(() -> bySchedule)
                .orElse("manual");
    }
}
