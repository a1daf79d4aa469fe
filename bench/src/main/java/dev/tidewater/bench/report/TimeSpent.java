package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;
import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.joining;

import dev.tidewater.bench.report.Stretch.Kind;
import dev.tidewater.bench.report.WorkerSamples.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Where the time went in each stretch: when the workers had finished each phase of a move, and what their threads did. */
public final class TimeSpent {
    private static final String LABEL = "  %-34s";
    private static final int FIRST_SECONDS = 5;
    private static final int LAGGARDS = 3;

    private record Column(String title, ToDoubleFunction<WorkerSamples> figure) {
        String cell(String text) {
            return format(" %" + Math.max(5, title.length()) + "s", text);
        }
    }

    private record Finish(WorkerSamples worker, double seconds) {}

    private static final List<Column> COLUMNS = List.of(
            threads("engine", "engine"),
            threads("queued", "engine_queued"),
            threads("paused", "paused"),
            new Column("idle", WorkerSamples::idleMillis),
            threads("compiler", "compiler"),
            threads("collector", "collector"),
            threads("readers", "readers"),
            threads("copies", "copies"),
            threads("network", "network"),
            threads("kafka", "kafka"),
            threads("warm-up", "warm_up"),
            threads("other", "other"),
            machine("cpu %", "busy", 1),
            machine("stolen %", "stolen", 1),
            machine("disk %", "disk_wait", 1),
            machine("MB in", "received_kb", 1000),
            machine("MB out", "sent_kb", 1000),
            machine("MB read", "read_kb", 1000),
            threads("events", "events"),
            threads("misses", "misses"),
            threads("fetches", "fetches"),
            threads("commit ms", "commit_ms"));

    private final List<String> lines = new ArrayList<>();

    private TimeSpent() {}

    public static List<String> lines(List<WorkerSamples> workers, Recording recording) {
        TimeSpent table = new TimeSpent();
        table.lines.add("Where the workers' time went. Threads are in ms a second, and a row is its workers' mean.");
        for (Stretch stretch :
                recording.stretches(Kind.STEADY, Kind.CONTROL, Kind.RESCALE, Kind.FAILOVER, Kind.FAULTS)) {
            table.add(stretch, during(workers, stretch.fromSecond(), stretch.untilSecond()), recording);
        }
        return table.lines;
    }

    private void add(Stretch stretch, List<WorkerSamples> workers, Recording recording) {
        long from = stretch.fromSecond();
        Recording.Second events = recording.sum(List.of(stretch));
        lines.add(format(
                "%s: the typical event took %.0f ms, and the slowest 1%% over %.0f",
                stretch.name(), events.millisAt(50), events.millisAt(99)));
        List<Finish> landings = finishes(workers, Phase.LANDED, from);
        if (!landings.isEmpty()) {
            lines.add(format(
                    LABEL + " %7s %7s %7s %7s  %s", "s after the start", "workers", "half", "90%", "last", "who"));
            Stream.of(Phase.values()).forEach(phase -> addPhase(phase, finishes(workers, phase, from)));
        }
        lines.add(format(LABEL, "")
                + COLUMNS.stream().map(it -> it.cell(it.title())).collect(joining()));
        if (landings.isEmpty()) {
            addRow("all", workers, _ -> true, from, stretch.untilSecond());
        } else {
            addMove(workers, landings, from);
        }
        recording.worstSecond(stretch).ifPresent(worst -> addBusiest(workers, worst, from));
    }

    private void addPhase(Phase phase, List<Finish> finishes) {
        if (!finishes.isEmpty()) {
            lines.add(format(
                    LABEL + " %7d %7.2f %7.2f %7.2f  %s",
                    phase.words,
                    finishes.size(),
                    secondsUntil(finishes, 50),
                    secondsUntil(finishes, 90),
                    secondsUntil(finishes, 100),
                    laggards(finishes).map(finish -> finish.worker().id()).collect(joining(" "))));
        }
    }

    private void addMove(List<WorkerSamples> workers, List<Finish> landings, long from) {
        Predicate<WorkerSamples> gives = worker ->
                !worker.gains() && worker.finishedMillis(Phase.RELEASED).isPresent();
        long mostLanded = from + (long) Math.ceil(secondsUntil(landings, 90));
        addRow("new owners, first " + FIRST_SECONDS + " s", workers, WorkerSamples::gains, from, from + FIRST_SECONDS);
        addRow("old owners, first " + FIRST_SECONDS + " s", workers, gives, from, from + FIRST_SECONDS);
        addRow("new owners, until 90% landed", workers, WorkerSamples::gains, from, mostLanded);
        addRow("old owners, until 90% landed", workers, gives, from, mostLanded);
        laggards(landings).forEach(last -> {
            String label = format(
                    "%s, landed %.1f GB",
                    last.worker().id(),
                    last.worker().threads().values("moved_kb").sum() / 1e6);
            addRow(label, List.of(last.worker()), _ -> true, from, from + (long) Math.ceil(last.seconds()));
        });
    }

    private void addBusiest(List<WorkerSamples> workers, Recording.Second worst, long from) {
        long second = worst.epochSecond();
        during(workers, second, second + 1).stream()
                .min(comparingDouble(WorkerSamples::idleMillis))
                .ifPresent(busiest -> {
                    String label = format("%s in second %d, p99 %.0f", busiest.id(), second - from, worst.millisAt(99));
                    addRow(label, List.of(busiest), _ -> true, second, second + 1);
                });
    }

    /** Spares, which have no events and no steps, are left out. */
    private void addRow(String label, List<WorkerSamples> all, Predicate<WorkerSamples> which, long from, long until) {
        List<WorkerSamples> group = during(all.stream().filter(which).toList(), from, until).stream()
                .filter(worker ->
                        worker.threads().mean("events") > 0 || !worker.steps().isEmpty() || all.size() == 1)
                .toList();
        if (!group.isEmpty()) {
            lines.add(format(LABEL, label)
                    + COLUMNS.stream()
                            .map(column -> column.cell(format(
                                    "%.0f",
                                    group.stream().mapToDouble(column.figure()).sum() / group.size())))
                            .collect(joining()));
        }
    }

    private static List<WorkerSamples> during(List<WorkerSamples> workers, long from, long until) {
        return workers.stream()
                .map(worker -> worker.during(from, until))
                .filter(worker -> !worker.threads().rows().isEmpty())
                .toList();
    }

    /** In the order in which they finished. */
    private static List<Finish> finishes(List<WorkerSamples> workers, Phase phase, long fromSecond) {
        return workers.stream()
                .flatMap(worker -> worker.finishedMillis(phase).stream()
                        .mapToObj(millis -> new Finish(worker, millis / 1000.0 - fromSecond)))
                .sorted(comparingDouble(Finish::seconds))
                .toList();
    }

    private static double secondsUntil(List<Finish> finishes, int percent) {
        return finishes.get(Math.ceilDiv(finishes.size() * percent, 100) - 1).seconds();
    }

    private static Stream<Finish> laggards(List<Finish> finishes) {
        return finishes.reversed().stream().limit(LAGGARDS);
    }

    private static Column threads(String title, String column) {
        return new Column(title, worker -> worker.threads().mean(column));
    }

    private static Column machine(String title, String column, int unit) {
        return new Column(title, worker -> worker.machine().mean(column) / unit);
    }
}
