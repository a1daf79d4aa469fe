package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.RemoteJob;
import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** Sends a command and, with {@code --wait}, follows its plan to the end. */
final class Waiting {
    /** Long enough for a standby controller to take over. */
    private static final Duration BEFORE_COMMAND = Duration.ofSeconds(15);

    private static final Duration DURING_PLAN = Duration.ofMinutes(2);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

    @Option(
            names = "--wait",
            description = "Returns once the last byte has moved and released workers have exited,"
                    + " or a later plan has replaced this one.")
    private boolean wait;

    private final Set<String> problemsShown = new HashSet<>();

    void carryOut(Target target, Function<RemoteJob, Planned> command) {
        RemoteJob job = target.job();
        Status before = job.status(BEFORE_COMMAND);
        Planned planned = command.apply(job);
        long startNanos = System.nanoTime();
        System.out.printf(
                "Plan %d moves %s (%s).%n",
                planned.plan(), Words.count(planned.movedRanges(), "range"), Words.bytes(planned.movedBytes()));
        if (!wait) {
            return;
        }
        JobStatus.Plan last = follow(job, planned.plan());
        if (last.number() > planned.plan()) {
            System.out.printf("Plan %d (%s) has replaced it.%n", last.number(), last.reason());
            return;
        }
        target.local().ifPresent(cluster -> cluster.awaitExits(before, job));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(Locale.ROOT, "Plan %d finished in %.1f s.%n", planned.plan(), seconds);
    }

    private JobStatus.Plan follow(RemoteJob job, long number) {
        while (true) {
            Poll untilReport = new Poll(REPORT_INTERVAL);
            Status status;
            do {
                status = job.status(DURING_PLAN);
                JobStatus.Plan plan = status.plan();
                if (plan.number() > number || (plan.number() == number && plan.finished())) {
                    showNewProblems(status);
                    return plan;
                }
            } while (untilReport.again());
            System.out.println(StatusReport.progress(status.plan()));
            showNewProblems(status);
        }
    }

    private void showNewProblems(Status status) {
        status.problems().stream().filter(problemsShown::add).forEach(problem -> System.out.println("  ! " + problem));
    }
}
