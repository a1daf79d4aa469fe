package dev.tidewater.node.cli;

import dev.tidewater.engine.controller.autoscale.LoadPolicy;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.autoscale.Schedule;
import dev.tidewater.node.problem.ProblemException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a controller may decide by itself. */
final class ScalingOptions {
    private static final Pattern BOUNDS = Pattern.compile("([0-9]{1,6})\\.\\.([0-9]{1,6})");
    private static final Duration SHORTEST_WINDOW = Duration.ofSeconds(2);

    // Has the workers ready before a daily peak. In a model, scaling by load alone left the job over ten seconds
    // behind for 105 s after a sudden one. Off by default, since only the operator knows the day's shape. Turn it on
    // when peaks come at known times. A schedule's own gain was not measured. See journal/decisions/autoscaling.md.
    @Option(
            names = "--schedule",
            split = ",",
            paramLabel = "TIME=N",
            description = "Rescales every day, as in 17:00=320,23:00=200.")
    private List<String> schedule = List.of();

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "For the schedule, as in Europe/London. Default: UTC.")
    private String zone = "UTC";

    @Option(
            names = "--schedule-lead",
            paramLabel = "DURATION",
            description = "How long before a scheduled growth its machines are asked for. Default: 10m.")
    private Duration lead = Duration.ofMinutes(10);

    // Sizes the job by how busy its workers are. On a simulated day with an evening peak, an outage and a slow release,
    // it used 1.14 times the worker-hours of a perfect forecast. Off by default, since it needs bounds and something
    // that starts machines. Turn it on when the load changes at times that you cannot foresee. See
    // journal/decisions/autoscaling.md.
    @Option(
            names = "--autoscale",
            paramLabel = "MIN..MAX",
            description = "Rescales by load, within these bounds. A schedule then only raises the lower one.")
    private @Nullable String bounds;

    // Keeps a worker's rate under a limit that its busy time does not show. Off by default, since a stated rate goes
    // stale when the job's code changes. Turn it on if something else bounds a worker, such as a quota. See
    // journal/bugs/bug-US3-autoscaler-does-harm.md.
    @Option(
            names = "--events-per-worker",
            paramLabel = "N",
            description = "With --autoscale, gives no worker more than this in a second, even if it has time for more.")
    private @Nullable Long eventsPerWorker;

    // Lets a scheduler's number of replicas be the job's size. Off by default, since it leaves no warm spare for a
    // failure. Turn it on where Kubernetes or the like starts and stops the workers. No gain was measured. See
    // journal/decisions/switches-that-are-off.md.
    @Option(
            names = "--use-all-workers",
            description = "Runs on every warm worker that joins, so that starting or stopping workers is the rescale.")
    private boolean useAllWorkers;

    // Keeps the controller from moving ranges by itself. Off by default, since spreading helps: under Zipf 1.1
    // traffic one plan took the busiest of four workers from about 1.25 times the mean to 1.05. Turn it on when
    // ranges must move only on your order, as in a measurement. Its own gain was not measured. See
    // journal/decisions/autoscaling.md.
    @Option(names = "--leave-hot-ranges", description = "Does not split and spread ranges whose worker stays hot.")
    private boolean leaveHotRanges;

    // Leaves a stage blocked when its input gains partitions, so that a savepoint can still move its keys to the new
    // ones. Off by default, since the job then stops until somebody acts. Turn it on if a growth to a number that is no
    // multiple would cost too many reads. See journal/decisions/growing-inputs.md.
    @Option(names = "--ask-on-growth", description = "Waits for follow-input when an input gains partitions.")
    private boolean askOnGrowth;

    @Option(
            names = "--scaling-window",
            paramLabel = "DURATION",
            description = "How long a load or a hot spot must last. A shrink waits 5 times as long. Default: 1m.")
    private Duration window = Duration.ofMinutes(1);

    Scaling toScaling() {
        if (window.compareTo(SHORTEST_WINDOW) < 0) {
            throw new ProblemException("--scaling-window must be at least 2s, since load is measured once a second");
        }
        ZoneId clocks = blaming("--time-zone", () -> ZoneId.of(zone));
        Optional<Schedule> daily = schedule.isEmpty()
                ? Optional.empty()
                : Optional.of(blaming("--schedule", () -> Schedule.parse(schedule, clocks, lead)));
        Optional<LoadPolicy.Limits> limits = Optional.ofNullable(bounds).map(this::limits);
        return blaming(
                useAllWorkers ? "--use-all-workers" : "--schedule",
                () -> new Scaling(useAllWorkers, daily, limits, !leaveHotRanges, window, !askOnGrowth));
    }

    private LoadPolicy.Limits limits(String text) {
        Matcher parts = BOUNDS.matcher(text);
        if (!parts.matches()) {
            throw new ProblemException("--autoscale " + text + ": give the least and the most workers, as in 200..400");
        }
        if (eventsPerWorker != null && eventsPerWorker < 1) {
            throw new ProblemException(
                    "--events-per-worker must be above 0; leave it out to size by the busy share alone");
        }
        OptionalLong rate = eventsPerWorker == null ? OptionalLong.empty() : OptionalLong.of(eventsPerWorker);
        return blaming(
                "--autoscale",
                () -> new LoadPolicy.Limits(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)), rate));
    }

    private static <T> T blaming(String option, Supplier<T> value) {
        try {
            return value.get();
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new ProblemException(option + ": " + e.getMessage(), e);
        }
    }
}
