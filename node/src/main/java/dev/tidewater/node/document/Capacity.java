package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Readiness;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The answer to {@code GET /v1/capacity}, for whatever starts machines; {@link JobStatus.Capacity} explains the figures.
 *
 * @param joinedWorkers active workers and spares that are not stopping
 * @param warmWorkers those of them that have finished warming up
 */
public record Capacity(
        String policy, int wantedWorkers, int wantedMachines, int joinedWorkers, int warmWorkers, Optional<Next> next) {
    public static Capacity of(JobStatus status) {
        List<Readiness> stances = status.workers().stream()
                .filter(worker -> worker.role() == Role.ACTIVE || worker.role() == Role.SPARE)
                .map(JobStatus.Worker::stance)
                .filter(stance -> stance != Readiness.STOPPING)
                .toList();
        return new Capacity(
                status.capacity().policy(),
                status.wantedWorkers(),
                status.capacity().wantedMachines(),
                stances.size(),
                (int) stances.stream().filter(Readiness.WARM::equals).count(),
                status.capacity()
                        .next()
                        .map(next ->
                                new Next(Instant.ofEpochMilli(next.atMillis()).toString(), next.workers())));
    }

    /** The schedule's next change. */
    public record Next(String at, int workers) {}
}
