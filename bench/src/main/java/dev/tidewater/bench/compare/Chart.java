package dev.tidewater.bench.compare;

import static dev.tidewater.bench.report.LatencyPlot.LEFT;
import static dev.tidewater.bench.report.LatencyPlot.RIGHT;
import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.report.LatencyPlot;
import dev.tidewater.bench.report.Stretch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;

/**
 * Each second's p99 as SVG, on a log scale. Engines take very different times over a rescale, so there is a panel for
 * each command, in which their clocks all start at that command.
 */
final class Chart {
    private static final int HEIGHT = 440;
    private static final int TOP = 96;
    private static final int BOTTOM = HEIGHT - 52;
    private static final int GAP = 20;
    private static final int LEAD_SECONDS = 5;

    /** A short panel is drawn as wide as one of this many seconds. */
    private static final int NARROWEST_SECONDS = 40;

    /** From Okabe and Ito's palette, whose colours the colour-blind can tell apart. */
    private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#e69f00", "#009e73", "#cc79a7");

    private final List<String> engines;
    private final List<Outcome> runs;
    private final LatencyPlot plot;

    private record Panel(String title, String stretch, long seconds, double left, double width) {
        double x(double second) {
            return left + width * (second + LEAD_SECONDS) / (seconds + LEAD_SECONDS);
        }
    }

    Chart(List<String> engines, List<Outcome> outcomes) {
        this.engines = engines;
        this.runs = outcomes.stream()
                .filter(run -> run.counts() && run.scenario().equals(Compare.RESCALE))
                .sorted(Comparator.comparingDouble(run -> run.figure("added_p99_ms")))
                .toList();
        DoubleSummaryStatistics millis = new DoubleSummaryStatistics();
        millis.accept(100);
        millis.accept(1000);
        runs.forEach(
                run -> disturbances(run).forEach(stretch -> p99s(run, stretch).forEach(millis::accept)));
        this.plot = new LatencyPlot(HEIGHT, TOP, BOTTOM, millis);
    }

    String svg() {
        plot.text(
                LEFT, 28, "font-size='16' font-weight='bold' fill='#222'", "End-to-end p99 latency, second by second");
        drawLegend();
        for (Panel panel : panels()) {
            drawFrame(panel);
            engines.reversed().forEach(engine -> drawLines(panel, engine));
        }
        String note = runs.size() > engines.size() ? "; heavy lines are the median runs, faint ones the others" : "";
        plot.text(
                (LEFT + RIGHT) / 2.0,
                HEIGHT - 12,
                "text-anchor='middle'",
                "seconds from the command or the kill" + note);
        return plot.svg();
    }

    private List<Panel> panels() {
        List<Stretch> stretches = runs.isEmpty() ? List.of() : disturbances(runs.getFirst());
        double total = stretches.stream().mapToDouble(this::weight).sum();
        List<Panel> panels = new ArrayList<>();
        double left = LEFT;
        for (Stretch stretch : stretches) {
            double width = (RIGHT - LEFT - GAP * (stretches.size() - 1)) * weight(stretch) / total;
            String title = stretch.name() + (stretch.kind() == Stretch.Kind.RESCALE ? " workers" : "");
            panels.add(new Panel(title, stretch.name(), longestSeconds(stretch), left, width));
            left += width + GAP;
        }
        return panels;
    }

    private double weight(Stretch stretch) {
        return Math.max(NARROWEST_SECONDS, longestSeconds(stretch));
    }

    private long longestSeconds(Stretch like) {
        return runs.stream()
                .map(run -> run.stretch(like.name()))
                .flatMap(Optional::stream)
                .mapToLong(Stretch::seconds)
                .max()
                .orElse(1);
    }

    private void drawLegend() {
        for (int i = 0; i < engines.size(); i++) {
            String engine = engines.get(i);
            double left = LEFT + 170 * i;
            plot.line(left, 50, left + 22, 50, "stroke-width='3' stroke='" + colour(engine) + "'");
            plot.text(
                    left + 28,
                    54,
                    "font-size='13' fill='#222'",
                    Outcome.title(engine) + (runsOf(engine).isEmpty() ? " (failed)" : ""));
        }
    }

    private void drawFrame(Panel panel) {
        plot.grid(panel.left(), panel.left() + panel.width());
        int tickSeconds = panel.seconds() <= 30 ? 5 : 10 * Math.ceilDiv((int) panel.seconds(), 90);
        for (int second = 0; second <= panel.seconds(); second += tickSeconds) {
            plot.line(panel.x(second), BOTTOM, panel.x(second), BOTTOM + 4, "stroke='#999'");
            plot.text(panel.x(second), BOTTOM + 18, "text-anchor='middle'", Integer.toString(second));
        }
        plot.line(panel.x(0), TOP - 22, panel.x(0), BOTTOM, "stroke='#555' stroke-dasharray='4 3'");
        plot.text(panel.x(0) + 6, TOP - 10, "font-size='13' font-weight='bold' fill='#222'", panel.title());
    }

    private void drawLines(Panel panel, String engine) {
        List<Outcome> own = runsOf(engine);
        for (int i = 0; i < own.size(); i++) {
            Outcome run = own.get(i);
            List<Double> millis = p99s(run, run.stretch(panel.stretch()).orElseThrow());
            List<String> points = new ArrayList<>();
            for (int second = 0; second < millis.size(); second++) {
                points.add(plot.point(panel.x(second - LEAD_SECONDS + 0.5), millis.get(second)));
            }
            String weight = i == own.size() / 2 ? "stroke-width='2'" : "stroke-opacity='0.3'";
            plot.curve(points, format("stroke='%s' %s", colour(engine), weight));
        }
    }

    private static List<Stretch> disturbances(Outcome run) {
        return run.stretches().stream()
                .filter(stretch -> stretch.kind() == Stretch.Kind.RESCALE || stretch.kind() == Stretch.Kind.FAILOVER)
                .toList();
    }

    private static List<Double> p99s(Outcome run, Stretch stretch) {
        return run.seconds(stretch.fromSecond() - LEAD_SECONDS, stretch.untilSecond()).stream()
                .map(second -> Math.max(1, second.millisAt(99)))
                .toList();
    }

    private List<Outcome> runsOf(String engine) {
        return runs.stream().filter(run -> run.engine().equals(engine)).toList();
    }

    private String colour(String engine) {
        return COLOURS.get(engines.indexOf(engine) % COLOURS.size());
    }
}
