package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Progress;
import dev.tidewater.bench.load.WallClock;
import dev.tidewater.bench.load.Workload;
import dev.tidewater.bench.report.Figures;
import dev.tidewater.bench.report.Recording;
import dev.tidewater.bench.report.Words;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Prints a line of progress now and then, and each new problem or wrong answer at once. */
final class Display {
    private static final int BAR_WIDTH = 20;
    private static final int MAX_DOTS = 12;

    /** At a time. A sick broker gives a large fleet hundreds, all alike. */
    private static final int MAX_PROBLEMS = 3;

    private final Workload load;
    private final LongFunction<Recording.Second> seconds;
    private final long intervalSeconds;
    private final long startSecond = WallClock.second();
    private final Set<String> said = new HashSet<>();
    private long printedSecond = startSecond;
    private long printedDone;
    private long printedMicros = WallClock.micros();
    private long historyEvents;

    Display(Workload load, LongFunction<Recording.Second> seconds, Duration interval) {
        this.load = load;
        this.seconds = seconds;
        this.intervalSeconds = Math.max(1, interval.toSeconds());
    }

    void announce(String text) {
        System.out.println(format("%n%4d s  %s", WallClock.second() - startSecond, text));
    }

    /** Until so many events are answered, progress is a bar rather than a latency. */
    void expectHistory(long events) {
        historyEvents = events;
    }

    void update(Progress progress) {
        load.findings().examples().forEach(finding -> sayOnce("WRONG: " + finding));
        if (WallClock.second() < printedSecond + intervalSeconds) {
            return;
        }
        long done = load.eventsDone();
        // The history is sent as a backlog, so that the job is behind with it is no news.
        progress.problems().stream()
                .filter(problem -> done >= historyEvents || !problem.contains(" is behind: "))
                .limit(MAX_PROBLEMS)
                .forEach(problem -> sayOnce("problem: " + problem));
        long nowMicros = WallClock.micros();
        double rate = (done - printedDone) * 1e6 / (nowMicros - printedMicros);
        String workers =
                progress.workers() <= MAX_DOTS ? "●".repeat(progress.workers()) : progress.workers() + " workers";
        String detail = done < historyEvents
                ? format("%s %3d%%", bar((double) done / historyEvents), 100 * done / historyEvents)
                : latency() + backlog(rate) + moving(progress);
        System.out.println(
                format("%4d s  %-8s %,9.0f events/s  %s", WallClock.second() - startSecond, workers, rate, detail)
                        .stripTrailing());
        printedSecond = WallClock.second();
        printedDone = done;
        printedMicros = nowMicros;
    }

    /** Of the worst second since the last line. The second that has just ended is left to be answered first. */
    private String latency() {
        return LongStream.range(Math.max(load.firstLiveSecond(), printedSecond - 1), WallClock.second() - 1)
                .mapToObj(seconds)
                .max(Comparator.comparingDouble(second -> second.millisAt(99)))
                .map(worst -> job(worst) + relay(worst))
                .orElse("");
    }

    private static String job(Recording.Second second) {
        double p99 = second.millisAt(99);
        return second.latencies().getTotalCount() == 0
                ? ""
                : format("p50 %6.1f ms  p99 %6.1f ms %s", second.millisAt(50), p99, bar(p99 / Figures.PROMISE_MILLIS));
    }

    /** Shown even when the job has answered nothing, which is when it tells most. */
    private static String relay(Recording.Second second) {
        return second.hasProbes() ? format("  relay p99 %5.1f ms", second.relayMillisAt(99)) : "";
    }

    private String backlog(double rate) {
        long waiting = load.sent() - load.answered();
        return waiting > rate / 2 ? format("  %,d unanswered", waiting) : "";
    }

    private static String moving(Progress progress) {
        return progress.bytesLeft() > 0 ? "  " + Words.bytes(progress.bytesLeft()) + " to move" : "";
    }

    private static String bar(double fraction) {
        int filled = Math.clamp((long) Math.ceil(fraction * BAR_WIDTH), 0, BAR_WIDTH);
        return "█".repeat(filled) + "·".repeat(BAR_WIDTH - filled);
    }

    private void sayOnce(String line) {
        if (said.add(line)) {
            System.out.println("        " + line);
        }
    }
}
