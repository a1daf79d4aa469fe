package dev.tidewater.node.cli;

import dev.tidewater.engine.controller.savepoints.SavepointSchedule;
import dev.tidewater.node.problem.ProblemException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** When a controller takes savepoints by itself. */
final class SavepointScheduleOptions {
    private static final int KEPT_BY_DEFAULT = 24;

    // Keeps recent backups. An hourly one of the metering job added 2% of the state. Off by default, since the first
    // doubles what the store holds, and each briefly pauses a job of several stages. Turn it on when the state cannot
    // be rebuilt from the input. See journal/decisions/incremental-savepoints.md.
    @Option(
            names = "--savepoint-every",
            paramLabel = "DURATION",
            description = "Takes a savepoint this often, as in 1h.")
    private @Nullable Duration interval;

    @Option(
            names = "--keep-savepoints",
            paramLabel = "N",
            description = "How many of those it keeps. It deletes no others. Default: " + KEPT_BY_DEFAULT + ".")
    private @Nullable Integer kept;

    Optional<SavepointSchedule> toSchedule() {
        if (interval == null && kept != null) {
            throw new ProblemException("--keep-savepoints is only for those that --savepoint-every takes");
        }
        try {
            return Optional.ofNullable(interval)
                    .map(every -> new SavepointSchedule(every, Objects.requireNonNullElse(kept, KEPT_BY_DEFAULT)));
        } catch (IllegalArgumentException e) {
            throw new ProblemException("--savepoint-every and --keep-savepoints: " + e.getMessage(), e);
        }
    }
}
