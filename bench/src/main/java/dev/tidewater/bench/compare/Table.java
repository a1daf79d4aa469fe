package dev.tidewater.bench.compare;

import static dev.tidewater.bench.report.Words.format;
import static java.util.stream.Collectors.joining;

import dev.tidewater.bench.report.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;

/** The figures in Markdown: a column for each engine, and in each cell the median run and the range of all. */
record Table(List<String> engines, List<Outcome> outcomes) {
    private static final List<Row> ROWS = List.of(
            new Row("**added p99**, worse of grow and shrink, ms", run -> run.figure("added_p99_ms")),
            new Row("added p99, grow, ms", in("grow", Table::addedP99)),
            new Row("added p99, shrink, ms", in("shrink", Table::addedP99)),
            new Row("added p99, no rescale, ms", run -> run.figure("control_ms")),
            new Row("steady p99, ms", run -> run.figure("steady_p99_ms")),
            new Row("longest latency, grow, ms", in("grow", (run, grow) -> run.worstMillis(grow, 100))),
            new Row("longest latency, shrink, ms", in("shrink", (run, shrink) -> run.worstMillis(shrink, 100))),
            new Row("longest latency, kill, ms", run -> run.figure("longest_wait_after_the_failure_ms")),
            new Row("new workers carry their share after, s", in("grow", (_, grow) -> grow.secondsToCarry())),
            new Row("grow done after, s", in("grow", (_, grow) -> grow.secondsToFinish())),
            new Row("shrink done after, s", in("shrink", (_, shrink) -> shrink.secondsToFinish())),
            new Row(
                    "workers' cores, steady",
                    in("steady", (_, steady) -> steady.cost().workerCores())),
            new Row("broker's cores, steady", in("steady", (_, steady) -> brokerCores(steady))),
            new Row(
                    "broker bytes an event, steady",
                    in(
                            "steady",
                            (_, steady) -> (double) steady.cost().brokerBytes()
                                    / steady.cost().events())),
            new Row(
                    "events per worker CPU-second, steady",
                    in(
                            "steady",
                            (_, steady) ->
                                    steady.cost().events() / steady.cost().workerCpuSeconds())),
            new Row(
                    "**events per worker CPU-second**, draining",
                    run -> run.figure("draining_events_per_worker_cpu_second")),
            new Row(
                    "events per worker CPU-second, p99 under 500 ms",
                    run -> run.figure("held_events_per_worker_cpu_second")),
            new Row(
                    "events a second, draining",
                    in("backlog", (_, all) -> all.cost().eventsPerSecond())),
            new Row("broker's cores, draining", in("backlog", (_, all) -> brokerCores(all))));

    private record Row(String label, ToDoubleFunction<Outcome> figure) {}

    /** @param commands each scenario's options */
    String markdown(Map<String, String> commands, List<String> settings, boolean fsync) {
        List<String> lines = new ArrayList<>();
        lines.add(line("", Outcome::title));
        lines.add("| --- |" + " ---: |".repeat(engines.size()));
        for (Row row : ROWS) {
            if (engines.stream().anyMatch(engine -> values(row, engine).length > 0)) {
                lines.add(line(row.label(), engine -> cell(values(row, engine))));
            }
        }
        lines.add(line("answers", this::answers));
        int runs = outcomes.size() / engines.size() / commands.size();
        lines.add(format(
                "%n%s, with %d cores for the engine, its broker and the load together; %s %s, Java %s.%n",
                runs == 1 ? "One run" : "The median (and range) of " + runs + " runs",
                Runtime.getRuntime().availableProcessors(),
                System.getProperty("os.name"),
                System.getProperty("os.arch"),
                System.getProperty("java.version")));
        commands.forEach((scenario, options) -> lines.add(format("- `./tidewater bench %s %s`", scenario, options)));
        lines.add(
                fsync
                        ? "- The broker flushed every write."
                        : "- The broker left flushing to the system, as is Kafka's default.");
        settings.forEach(setting -> lines.add("- `--set " + setting + "`"));
        for (Outcome run : outcomes) {
            run.caveats()
                    .forEach(text ->
                            lines.add(format("- %s in `%s`: %s", Outcome.title(run.engine()), run.scenario(), text)));
        }
        return String.join("\n", lines) + "\n";
    }

    private String line(String label, Function<String, String> cell) {
        return engines.stream().map(cell).collect(joining(" | ", "| " + label + " | ", " |"));
    }

    private List<Outcome> runsOf(String engine) {
        return outcomes.stream().filter(run -> run.engine().equals(engine)).toList();
    }

    /** Sorted. One wrong answer voids all of an engine's figures. */
    private double[] values(Row row, String engine) {
        if (runsOf(engine).stream().anyMatch(Outcome::wrong)) {
            return new double[0];
        }
        return runsOf(engine).stream()
                .filter(Outcome::counts)
                .mapToDouble(row.figure())
                .filter(Double::isFinite)
                .sorted()
                .toArray();
    }

    private String answers(String engine) {
        List<Outcome> runs = runsOf(engine);
        long failed = runs.stream().filter(run -> !run.counts()).count();
        if (failed == 0) {
            return format(
                    "all %,d right", runs.stream().mapToLong(Outcome::events).sum());
        }
        String why = runs.stream().anyMatch(Outcome::wrong) ? "**wrong or missing**" : "**unfinished**";
        return format("%s in %d of %d runs", why, failed, runs.size());
    }

    private static String cell(double[] sorted) {
        if (sorted.length == 0) {
            return "–";
        }
        String median = number((sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2);
        return sorted.length == 1
                ? median
                : format("%s (%s–%s)", median, number(sorted[0]), number(sorted[sorted.length - 1]));
    }

    private static String number(double value) {
        return format(Math.abs(value) >= 100 ? "%,.0f" : Math.abs(value) >= 10 ? "%.1f" : "%.2f", value);
    }

    private static ToDoubleFunction<Outcome> in(String stretch, ToDoubleBiFunction<Outcome, Stretch> figure) {
        return run -> run.stretch(stretch)
                .map(found -> figure.applyAsDouble(run, found))
                .orElse(Double.NaN);
    }

    private static double addedP99(Outcome run, Stretch stretch) {
        return run.worstMillis(stretch, 99) - run.figure("steady_p99_ms");
    }

    private static double brokerCores(Stretch stretch) {
        return stretch.cost().brokerCpuSeconds() / stretch.cost().seconds();
    }
}
