package dev.tidewater.bench.compare;

import static dev.tidewater.bench.report.Words.format;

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
    private static final int WIDTH = 960;
    private static final int HEIGHT = 440;
    private static final int LEFT = 64;
    private static final int RIGHT = WIDTH - 20;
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
    private final int lowestDecade;
    private final int highestDecade;
    private final List<String> shapes = new ArrayList<>();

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
        this.lowestDecade = (int) Math.floor(Math.log10(millis.getMin()));
        this.highestDecade = (int) Math.ceil(Math.log10(millis.getMax()));
    }

    String svg() {
        shapes.add(format("<rect width='%d' height='%d' fill='white'/>", WIDTH, HEIGHT));
        text(LEFT, 28, "font-size='16' font-weight='bold' fill='#222'", "End-to-end p99 latency, second by second");
        drawLegend();
        for (int decade = lowestDecade; decade <= highestDecade; decade++) {
            double millis = Math.pow(10, decade);
            String label = millis < 1000 ? format("%.0f ms", millis) : format("%.0f s", millis / 1000);
            text(LEFT - 8, y(millis) + 4, "text-anchor='end'", label);
        }
        for (Panel panel : panels()) {
            drawFrame(panel);
            engines.reversed().forEach(engine -> drawLines(panel, engine));
        }
        String note = runs.size() > engines.size() ? "; heavy lines are the median runs, faint ones the others" : "";
        text((LEFT + RIGHT) / 2.0, HEIGHT - 12, "text-anchor='middle'", "seconds from the command or the kill" + note);
        return format(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%1$d' height='%2$d' viewBox='0 0 %1$d %2$d'"
                        + " font-family='Helvetica, Arial, sans-serif' font-size='12' fill='#555'>%n%3$s%n</svg>%n",
                WIDTH, HEIGHT, String.join("\n", shapes));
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
            line(left, 50, left + 22, 50, "stroke-width='3' stroke='" + colour(engine) + "'");
            text(
                    left + 28,
                    54,
                    "font-size='13' fill='#222'",
                    Outcome.title(engine) + (runsOf(engine).isEmpty() ? " (failed)" : ""));
        }
    }

    private void drawFrame(Panel panel) {
        double right = panel.left() + panel.width();
        for (int decade = lowestDecade; decade <= highestDecade; decade++) {
            for (int step = 1; step < (decade < highestDecade ? 10 : 2); step++) {
                double y = y(step * Math.pow(10, decade));
                line(panel.left(), y, right, y, step == 1 ? "stroke='#ccc'" : "stroke='#f2f2f2'");
            }
        }
        int tickSeconds = panel.seconds() <= 30 ? 5 : 10 * Math.ceilDiv((int) panel.seconds(), 90);
        for (int second = 0; second <= panel.seconds(); second += tickSeconds) {
            line(panel.x(second), BOTTOM, panel.x(second), BOTTOM + 4, "stroke='#999'");
            text(panel.x(second), BOTTOM + 18, "text-anchor='middle'", Integer.toString(second));
        }
        line(panel.x(0), TOP - 22, panel.x(0), BOTTOM, "stroke='#555' stroke-dasharray='4 3'");
        text(panel.x(0) + 6, TOP - 10, "font-size='13' font-weight='bold' fill='#222'", panel.title());
    }

    private void drawLines(Panel panel, String engine) {
        List<Outcome> own = runsOf(engine);
        for (int i = 0; i < own.size(); i++) {
            Outcome run = own.get(i);
            List<Double> millis = p99s(run, run.stretch(panel.stretch()).orElseThrow());
            List<String> points = new ArrayList<>();
            for (int second = 0; second < millis.size(); second++) {
                points.add(format("%.1f,%.1f", panel.x(second - LEAD_SECONDS + 0.5), y(millis.get(second))));
            }
            shapes.add(format(
                    "<polyline fill='none' stroke-linejoin='round' stroke='%s' %s points='%s'/>",
                    colour(engine),
                    i == own.size() / 2 ? "stroke-width='2'" : "stroke-opacity='0.3'",
                    String.join(" ", points)));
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

    private double y(double millis) {
        return BOTTOM - (BOTTOM - TOP) * (Math.log10(millis) - lowestDecade) / (highestDecade - lowestDecade);
    }

    private void line(double x1, double y1, double x2, double y2, String style) {
        shapes.add(format("<line x1='%.1f' y1='%.1f' x2='%.1f' y2='%.1f' %s/>", x1, y1, x2, y2, style));
    }

    private void text(double x, double y, String style, String words) {
        shapes.add(format("<text x='%.1f' y='%.1f' %s>%s</text>", x, y, style, words));
    }
}
