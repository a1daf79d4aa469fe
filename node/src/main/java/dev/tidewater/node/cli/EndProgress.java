package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import dev.tidewater.node.document.Ending;
import dev.tidewater.node.document.Status;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Tells how far a job has come that is to end: a line every few seconds, and each problem when it appears. */
final class EndProgress {
    private static final long PAUSE_NANOS = Duration.ofSeconds(3).toNanos();

    private final PrintStream out;
    private long shownNanos = System.nanoTime() - PAUSE_NANOS;
    private long firstNanos;
    private long mostLeft;
    private List<String> shownCodes = List.of();

    EndProgress(PrintStream out) {
        this.out = out;
    }

    static String describe(Ending ending) {
        if (ending.ended()) {
            return "It has ended at " + ending.until() + ", and all its results are published.";
        }
        String left = ending.recordsLeft() > 0
                ? String.format(Locale.ROOT, "%,d records are left to read", ending.recordsLeft())
                : ending.recordsLeft() == 0 ? "it has read its input, and is finishing" : "it is about to go on";
        return "It runs until " + ending.until() + ": " + left + ".";
    }

    void show(Status status) {
        Ending ending = status.ending().orElseThrow();
        long nowNanos = System.nanoTime();
        if (ending.recordsLeft() > mostLeft) {
            mostLeft = ending.recordsLeft();
            firstNanos = nowNanos;
        }
        if (nowNanos - shownNanos < PAUSE_NANOS) {
            return;
        }
        shownNanos = nowNanos;
        out.println(describe(ending) + outlook(ending.recordsLeft(), nowNanos));
        // A backfill is behind by its nature.
        List<Problem> problems = status.codedProblems().orElse(List.of()).stream()
                .filter(problem -> !problem.code().equals(WorkerProblem.WORKER_LAGGING.code()))
                .toList();
        List<String> codes = problems.stream()
                .map(problem -> problem.code() + " " + problem.subject())
                .toList();
        if (!codes.equals(shownCodes)) {
            shownCodes = codes;
            problems.forEach(problem -> out.println("Problem: " + problem.text()));
        }
    }

    private String outlook(long left, long nowNanos) {
        if (left <= 0 || left >= mostLeft) {
            return "";
        }
        double seconds = (nowNanos - firstNanos) / 1e9 * left / (mostLeft - left);
        return " That is about " + Words.seconds((long) Math.ceil(seconds)) + ".";
    }
}
