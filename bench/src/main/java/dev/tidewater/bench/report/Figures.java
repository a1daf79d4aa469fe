package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.check.Answers;
import dev.tidewater.bench.report.Stretch.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * The metering job's figures for one run. Each is also a line {@code name: number unit}, with no separators in the number,
 * for scripts to pick out.
 */
public final class Figures {
    /** The promise for an added p99, and the limit for a steady one. */
    public static final double PROMISE_MILLIS = 500;

    private static final double LONGEST_MILLIS = 2000;
    private static final double CARRY_SECONDS = 5;
    private static final double MOVE_SECONDS = 180;
    private static final long STEADY_SECONDS = 60;
    private static final long WINDOW_SECONDS = 30;

    private final Recording recording;
    private final List<String> lines = new ArrayList<>();
    private final Map<String, Double> numbers = new LinkedHashMap<>();

    public Figures(Recording recording) {
        this.recording = recording;
        lines.add(recording.title());
        lines.addAll(BesideRelay.lines(recording));
        recording.stretches(Kind.STEADY).forEach(this::addAgainst);
        recording.stretches(Kind.BACKLOG, Kind.HOLD).forEach(this::addThroughput);
        lines.addAll(recording.notes());
        addAnswers(recording.answers());
    }

    public List<String> lines() {
        return lines;
    }

    /** By name, with the unit last: {@code added_p99_ms}. */
    public Map<String, Double> numbers() {
        return numbers;
    }

    private void addAgainst(Stretch steady) {
        Recording.Second calm = recording.sum(List.of(steady));
        double steadyP99 = calm.millisAt(99);
        List<Stretch> rescales = recording.stretches(Kind.RESCALE);
        recording.stretches(Kind.RESCALE, Kind.FAILOVER).forEach(stretch -> describe(stretch, steadyP99));
        addFaults(steady, steadyP99);
        lines.addAll(BesideControl.lines(recording, steadyP99));
        if (!rescales.isEmpty()) {
            add("added p99", most(rescales, stretch -> recording.worstP99(stretch) - steadyP99), "ms", "");
        }
        for (Stretch control : recording.stretches(Kind.CONTROL)) {
            add(
                    "control",
                    recording.worstP99(control) - steadyP99,
                    "ms",
                    format(
                            "%s, over %d s with no rescale",
                            control.name().replace("control", "the same"), control.seconds()));
        }
        add("steady p99", steadyP99, "ms", format("p50 %.1f ms, over %d s", calm.millisAt(50), steady.seconds()));
        Recording.Second all =
                recording.sum(recording.stretches(Kind.STEADY, Kind.RESCALE, Kind.FAILOVER, Kind.FAULTS, Kind.CONTROL));
        double warmUpMillis = recording.sum(recording.stretches(Kind.WARM_UP)).millisAt(100);
        add("longest latency", all.millisAt(100), "ms", format("%.0f ms in the warm-up", warmUpMillis));
        if (!rescales.isEmpty()) {
            add("new shares carried after", most(rescales, Stretch::secondsToCarry), "s", "");
            add("rescale duration", most(rescales, Stretch::secondsToFinish), "s", "");
            boolean shortened = steady.seconds() < STEADY_SECONDS
                    || rescales.stream().anyMatch(rescale -> rescale.seconds() < WINDOW_SECONDS);
            lines.add("promise: " + promise(rescales, steadyP99, all.millisAt(100))
                    + (shortened ? " (in a shortened run)" : ""));
        }
        for (Stretch failover : recording.stretches(Kind.FAILOVER)) {
            add(
                    "longest wait after the failure",
                    recording.sum(List.of(failover)).millisAt(100),
                    "ms",
                    "");
            add("caught up after", secondsToCatchUp(failover), "s", "from then on each second's p99 is under 500 ms");
        }
        addCost(steady.cost(), calm.latencies().getTotalCount() * steady.cost().seconds() / steady.seconds());
        add("sender lag", all.senderLagMicros() / 1000.0, "ms", "at worst; it counts as latency");
    }

    private double secondsToCatchUp(Stretch stretch) {
        return (double) recording
                .secondsOf(stretch)
                .filter(second -> second.millisAt(99) >= PROMISE_MILLIS)
                .mapToLong(second -> second.epochSecond() + 1 - stretch.fromSecond())
                .max()
                .orElse(0);
    }

    private void addFaults(Stretch steady, double steadyP99) {
        List<Stretch> faults = recording.stretches(Kind.FAULTS);
        if (!faults.isEmpty()) {
            lines.add("steady, for comparison:");
            lines.addAll(Waits.lines(recording, steady));
        }
        for (Stretch stretch : faults) {
            describe(stretch, steadyP99);
            lines.addAll(Waits.lines(recording, stretch));
        }
    }

    private void describe(Stretch stretch, double steadyP99) {
        long worstSecond = recording
                .worstSecond(stretch)
                .map(second -> second.epochSecond() - stretch.fromSecond())
                .orElse(0L);
        lines.add(format(
                "%s: %+.1f ms p99 in second %d of %d; carried in %.2f s, done in %.1f s",
                stretch.name(),
                recording.worstP99(stretch) - steadyP99,
                worstSecond,
                stretch.seconds(),
                stretch.secondsToCarry(),
                stretch.secondsToFinish()));
        List<String> details = new ArrayList<>();
        stretch.counters()
                .forEach((name, count) -> details.add(
                        name.endsWith(" bytes")
                                ? Words.bytes(count) + " " + name.replace(" bytes", "")
                                : count + " " + name));
        if (stretch.cost().sawWorkers()) {
            details.add(format("%.1f worker cores", stretch.cost().workerCores()));
        }
        lines.add("  " + String.join(", ", details));
    }

    private String promise(List<Stretch> rescales, double steadyP99, double longestMillis) {
        Map<String, Boolean> conditions = new LinkedHashMap<>();
        conditions.put("every answer right", recording.answers().wrong() == 0);
        conditions.put("added p99 under 500 ms", most(rescales, recording::worstP99) - steadyP99 < PROMISE_MILLIS);
        conditions.put("steady p99 under 500 ms", steadyP99 < PROMISE_MILLIS);
        conditions.put("no event over 2 s", longestMillis <= LONGEST_MILLIS);
        conditions.put("shares carried within 5 s", most(rescales, Stretch::secondsToCarry) <= CARRY_SECONDS);
        conditions.put("moved within 3 minutes", most(rescales, Stretch::secondsToFinish) <= MOVE_SECONDS);
        conditions.values().removeIf(held -> held);
        return conditions.isEmpty()
                ? "kept, with all its conditions"
                : "BROKEN; wanted " + String.join(", ", conditions.keySet());
    }

    private void addThroughput(Stretch stretch) {
        Cost cost = stretch.cost();
        double p99 = recording.sum(List.of(stretch)).millisAt(99);
        String rate = format("%.0f events/s for %d s", cost.eventsPerSecond(), stretch.seconds());
        if (stretch.kind() == Kind.HOLD && p99 >= PROMISE_MILLIS) {
            lines.add(format("not held: %s, p99 %.0f ms", stretch.name(), p99));
        } else if (!cost.sawWorkers()) {
            add(
                    stretch.kind() == Kind.HOLD ? "held" : "draining",
                    cost.eventsPerSecond(),
                    "events/s",
                    format("%s, p99 %.1f ms", stretch.name(), p99));
        } else if (stretch.kind() == Kind.HOLD) {
            add("held", perCpuSecond(cost), "events per worker CPU-second", format("%s, p99 %.1f ms", rate, p99));
            addCost(cost, (double) cost.events());
        } else {
            add("draining", perCpuSecond(cost), "events per worker CPU-second", rate);
            addCost(cost, (double) cost.events());
        }
    }

    private void addCost(Cost cost, double events) {
        String others = format(
                "workers; brokers %.2f, bench %.2f",
                cost.brokerCpuSeconds() / cost.seconds(), cost.benchCpuSeconds() / cost.seconds());
        if (cost.sawWorkers()) {
            add("cores", cost.workerCores(), "", others);
        }
        if (cost.sawWorkers() && cost.brokerCpuSeconds() > 0) {
            add(
                    "with the brokers",
                    events / (cost.workerCpuSeconds() + cost.brokerCpuSeconds()),
                    "events per CPU-second",
                    "");
        }
        if (cost.brokerBytes() > 0) {
            add("broker bytes an event", cost.brokerBytes() / Math.max(1, events), "", "");
        }
    }

    private void addAnswers(Answers answers) {
        if (answers.badRecords() + answers.reads() + answers.failedReads() > 0) {
            lines.add(format(
                    "checked too: %d rejects, %d HTTP reads (%d more got no answer)",
                    answers.badRecords(), answers.reads(), answers.failedReads()));
        }
        if (answers.unfinished() > 0) {
            lines.add(format(
                    "answers: %d unfinished, since the run broke off, so no figure counts", answers.unfinished()));
        }
        if (answers.wrong() == 0) {
            lines.add(format("answers: all %d right", answers.events()));
        } else if (answers.wrong() > answers.unfinished()) {
            lines.add(format(
                    "answers: %d WRONG of %d, so no figure counts",
                    answers.wrong() - answers.unfinished(), answers.events()));
        }
    }

    private void add(String name, double value, String unit, String remark) {
        numbers.put((name + " " + unit).strip().toLowerCase(Locale.ROOT).replaceAll("\\W+", "_"), value);
        String number = unit.equals("s") || name.equals("cores") ? format("%.2f", value) : format("%.1f", value);
        lines.add((name + ": " + number + " " + unit).strip() + (remark.isEmpty() ? "" : " (" + remark + ")"));
    }

    private static double perCpuSecond(Cost cost) {
        return cost.events() / cost.workerCpuSeconds();
    }

    private static double most(List<Stretch> stretches, ToDoubleFunction<Stretch> figure) {
        return stretches.stream().mapToDouble(figure).max().orElseThrow();
    }
}
