package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus.Phase;
import dev.tidewater.engine.protocol.Stance;
import dev.tidewater.engine.scaling.Scaling;
import dev.tidewater.node.document.Capacity;
import dev.tidewater.node.document.Status;
import java.util.List;

/** A job's status for people: the verdict first, then the reasons, then the figures. */
final class StatusReport {
    private StatusReport() {}

    static String of(Status status, boolean withRanges) {
        List<String> problems = status.health().reasons();
        StringBuilder text = new StringBuilder("%s is %s: %s, %s, %s.\n"
                .formatted(
                        status.job(),
                        problems.isEmpty() ? "healthy" : "NOT healthy",
                        Words.count(status.activeWorkers(), "worker"),
                        Words.count(status.spares().size(), "spare"),
                        Words.count(status.partitions(), "partition")));
        problems.forEach(problem -> text.append("  ! ").append(problem).append('\n'));
        if (status.plan().number() > 0) {
            text.append(progress(status.plan())).append('\n');
        }
        if (!status.capacity().policy().equals(Scaling.MANUAL.describe())) {
            text.append(sizing(status.capacity()));
        }
        text.append("Kafka %s, HTTP %s, controller %s\n\n"
                .formatted(status.bootstrap(), status.http(), status.controller()));
        text.append(workers(status));
        return withRanges ? text.append('\n').append(ranges(status)).toString() : text.toString();
    }

    private static String progress(JobStatus.Plan plan) {
        String state = plan.finished()
                ? "finished"
                : Words.count(plan.movingRanges(), "range") + " moving, " + Words.bytes(plan.bytesLeft()) + " left";
        return "Plan %d (%s): %s.".formatted(plan.number(), plan.reason(), state);
    }

    private static String sizing(Capacity capacity) {
        return "Sized by %s. It wants %s and %s%s.\n"
                .formatted(
                        capacity.policy(),
                        Words.count(capacity.wantedWorkers(), "worker"),
                        Words.count(capacity.wantedMachines(), "machine"),
                        capacity.next()
                                .map(next -> "; " + next.workers() + " from " + next.at())
                                .orElse(""));
    }

    private static Table workers(Status status) {
        Table table = new Table(2, "WORKER", "ROLE", "PID", "TERM", "RANGES", "MOVING", "EVENTS/S", "LAG", "STATE");
        for (Status.Worker worker : status.workersAndSpares()) {
            List<Status.Range> ranges = worker.ranges();
            table.add(
                    worker.id(),
                    worker.role() + (worker.is(Stance.WARM) ? "" : ", " + worker.stance()),
                    worker.pid(),
                    worker.term(),
                    ranges.size(),
                    ranges.stream().filter(range -> !range.is(Phase.SETTLED)).count(),
                    ranges.stream().mapToLong(Status.Range::eventsPerSecond).sum(),
                    ranges.stream().mapToLong(Status.Range::lag).sum(),
                    Words.bytes(ranges.stream().mapToLong(Status.Range::bytes).sum()));
        }
        return table;
    }

    private static Table ranges(Status status) {
        Table table =
                new Table(3, "RANGE", "WORKER", "PHASE", "EPOCH", "OFFSET", "EVENTS/S", "LAG", "STATE", "TO LAND");
        for (Status.Worker worker : status.workers()) {
            for (Status.Range range : worker.ranges()) {
                table.add(
                        range.range(),
                        worker.id(),
                        range.phase(),
                        range.epoch(),
                        range.offset(),
                        range.eventsPerSecond(),
                        range.lag(),
                        Words.bytes(range.bytes()),
                        Words.bytes(range.bytesLeft()));
            }
        }
        return table;
    }
}
