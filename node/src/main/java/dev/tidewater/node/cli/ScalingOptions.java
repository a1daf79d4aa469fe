package dev.tidewater.node.cli;

import dev.tidewater.engine.scaling.LoadPolicy;
import dev.tidewater.engine.scaling.Scaling;
import dev.tidewater.engine.scaling.Schedule;
import dev.tidewater.node.problem.ProblemException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a controller may decide by itself. */
final class ScalingOptions {
    private static final Pattern BOUNDS = Pattern.compile("([0-9]{1,6})\\.\\.([0-9]{1,6})");
    private static final Duration SHORTEST_WINDOW = Duration.ofSeconds(2);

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

    @Option(
            names = "--autoscale",
            paramLabel = "MIN..MAX",
            description = "Rescales by load, within these bounds. A schedule then only raises the lower one.")
    private @Nullable String bounds;

    @Option(
            names = "--events-per-worker",
            paramLabel = "N",
            description = "The rate a second that --autoscale aims for.")
    private @Nullable Long eventsPerWorker;

    @Option(
            names = "--use-all-workers",
            description = "Runs on every warm worker that joins, so that starting or stopping workers is the rescale.")
    private boolean useAllWorkers;

    @Option(names = "--leave-hot-ranges", description = "Does not split and spread ranges whose worker stays hot.")
    private boolean leaveHotRanges;

    @Option(
            names = "--scaling-window",
            paramLabel = "DURATION",
            description = "How long a load or a hot spot must last. A shrink waits 20 times as long. Default: 1m.")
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
                () -> new Scaling(useAllWorkers, daily, limits, !leaveHotRanges, window));
    }

    private LoadPolicy.Limits limits(String text) {
        Matcher parts = BOUNDS.matcher(text);
        if (!parts.matches()) {
            throw new ProblemException("--autoscale " + text + ": give the least and the most workers, as in 200..400");
        }
        if (eventsPerWorker == null || eventsPerWorker < 1) {
            throw new ProblemException(
                    "--autoscale needs --events-per-worker above 0; docs/operations.md says how to choose it");
        }
        long rate = eventsPerWorker;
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
