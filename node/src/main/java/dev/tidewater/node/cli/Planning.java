package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.node.document.Outcome;
import dev.tidewater.node.document.Planned;
import dev.tidewater.node.document.Preview;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import dev.tidewater.node.remote.RemoteJob;
import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Previews a command or sends it, and with {@code --wait} follows its plan to the end. */
final class Planning {
    /** Long enough for a standby controller to take over. */
    private static final Duration BEFORE_COMMAND = Duration.ofSeconds(15);

    private static final Duration DURING_PLAN = Duration.ofMinutes(2);

    // Shows the cost of a plan beforehand. Off by default, since the command is there to move ranges. Turn it on before
    // a large change. No gain was measured. See journal/decisions/switches-that-are-off.md.
    @Option(names = "--dry-run", description = "Shows what would move, and changes nothing.")
    private boolean dryRun;

    // Tells the caller when released machines can be switched off. Off by default, since the job needs no waiting
    // caller, and a large move is long. Turn it on in a script whose next step needs the move to be over. No gain was
    // measured. See journal/decisions/switches-that-are-off.md.
    @Option(
            names = "--wait",
            description = "Shows progress until the last byte has moved and released workers have exited,"
                    + " also through any later plans.")
    private boolean wait;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "How long to --wait. Default: for ever.")
    private Duration timeout = Duration.ofDays(36_500);

    @Mixin
    private Output output;

    /** @param overruling says how a later plan has undone what the command asks for, if it has */
    void carryOut(
            Target target,
            Function<Status, Optional<String>> overruling,
            Function<RemoteJob, Preview> preview,
            Function<RemoteJob, Planned> command) {
        RemoteJob job = target.job();
        Status before = job.status(BEFORE_COMMAND);
        if (dryRun) {
            Preview plan = preview.apply(job);
            output.print(plan, () -> describe(plan));
            return;
        }
        Planned planned = command.apply(job);
        long startNanos = System.nanoTime();
        output.remarks()
                .printf(
                        "Plan %d moves %s (%s).%n%s",
                        planned.plan(),
                        Words.count(planned.movedRanges(), "range"),
                        Words.bytes(planned.movedBytes()),
                        shortfall(planned.missingWorkers(), "it grows as more become ready"));
        Optional<JobStatus.Plan> last = wait ? Optional.of(follow(job, planned.plan(), overruling)) : Optional.empty();
        Optional<JobStatus.Plan> replacement = last.filter(plan -> plan.number() > planned.plan());
        if (wait) {
            target.local().ifPresent(cluster -> cluster.awaitExits(before, job));
        }
        Outcome outcome = new Outcome(
                planned.plan(),
                planned.movedRanges(),
                planned.movedBytes(),
                planned.missingWorkers(),
                wait,
                replacement.map(JobStatus.Plan::number),
                (System.nanoTime() - startNanos) / 1_000_000);
        output.print(
                outcome,
                () -> last.map(plan -> String.format(
                                Locale.ROOT,
                                "%sPlan %d finished in %.1f s.%n",
                                replacement.isEmpty()
                                        ? ""
                                        : "Plan %d (%s) has carried it on.%n".formatted(plan.number(), plan.reason()),
                                plan.number(),
                                outcome.millis() / 1e3))
                        .orElse(""));
    }

    /** A later plan, such as a failover's, inherits whatever was still on its way, so only its end shows that all has landed. */
    private JobStatus.Plan follow(RemoteJob job, long number, Function<Status, Optional<String>> overruling) {
        Set<String> problemsShown = new HashSet<>();
        Progress progress = new Progress();
        Poll poll = new Poll(timeout);
        try (StatusLine line = new StatusLine(output.remarks())) {
            do {
                Status status = job.status(timeout.compareTo(DURING_PLAN) < 0 ? timeout : DURING_PLAN);
                status.problems().stream().filter(problemsShown::add).forEach(problem -> line.keep("  ! " + problem));
                JobStatus.Plan plan = status.plan();
                Optional<String> undone = overruling.apply(status).filter(_ -> plan.number() > number);
                if (undone.isPresent()) {
                    throw new ProblemException("plan %d has been overruled: since plan %d (%s), %s"
                            .formatted(number, plan.number(), plan.reason(), undone.get()));
                }
                if (plan.number() >= number && plan.finished()) {
                    return plan;
                }
                line.show(progress.describe(plan, System.nanoTime(), line.isOnTerminal()));
            } while (poll.again());
        }
        throw Exit.TIMED_OUT.because(
                "plan " + number + " is still under way; 'tidewater status' shows how far it has come");
    }

    private static String describe(Preview plan) {
        Table moves = new Table(3, "KEYS", "FROM", "TO", "STATE");
        plan.moves()
                .forEach(
                        move -> moves.add(move.range(), move.from().orElse("-"), move.to(), Words.bytes(move.bytes())));
        return "%sThis would move %s (%s), and leave %s at work. Nothing has changed.%n%s"
                .formatted(
                        plan.moves().isEmpty() ? "" : moves,
                        Words.count(plan.movedRanges(), "range"),
                        Words.bytes(plan.movedBytes()),
                        Words.count(plan.workers(), "worker"),
                        shortfall(plan.missingWorkers(), "this shows it with them all")
                                + plan.warnings().stream()
                                        .map("  ! %s%n"::formatted)
                                        .collect(Collectors.joining()));
    }

    /** It does not say why: they may never have joined, or have failed or left since, or be unable to take ranges. */
    private static String shortfall(int missing, String consequence) {
        return missing == 0
                ? ""
                : "  ! The job is %s short of the size that is wanted; %s%n"
                        .formatted(Words.count(missing, "worker"), consequence);
    }
}
