package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.LatencyPlot.LEFT;
import static dev.tidewater.bench.report.LatencyPlot.RIGHT;
import static dev.tidewater.bench.report.Words.format;

import java.util.DoubleSummaryStatistics;
import java.util.List;

/** One run's latency, second by second, as SVG on a log scale. The warm-up at its start is left out. */
final class LatencyChart {
    private static final int HEIGHT = 400;
    private static final int TOP = 88;
    private static final int BOTTOM = HEIGHT - 48;
    private static final int LABEL_ROWS = 2;

    private record Curve(String name, double percentile, String colour, double width) {}

    private static final List<Curve> CURVES = List.of(
            new Curve("longest", 100, "#e69f00", 1),
            new Curve("p99", 99, "#0072b2", 2.2),
            new Curve("median", 50, "#009e73", 1));

    private final String title;
    private final List<Stretch> stretches;
    private final List<Recording.Second> seconds;
    private final long firstSecond;
    private final long spanSeconds;
    private final LatencyPlot plot;

    LatencyChart(Recording recording) {
        title = recording.title();
        stretches = recording.stretches().stream()
                .filter(stretch -> stretch.kind() != Stretch.Kind.WARM_UP)
                .toList();
        seconds = recording.seconds().stream()
                .filter(second -> second.latencies().getTotalCount() > 0)
                .filter(second -> stretches.isEmpty()
                        || (second.epochSecond() >= stretches.getFirst().fromSecond()
                                && second.epochSecond() < stretches.getLast().untilSecond()))
                .toList();
        firstSecond = seconds.isEmpty() ? 0 : seconds.getFirst().epochSecond();
        spanSeconds = seconds.isEmpty() ? 1 : seconds.getLast().epochSecond() + 1 - firstSecond;
        DoubleSummaryStatistics millis = new DoubleSummaryStatistics();
        millis.accept(Figures.PROMISE_MILLIS);
        seconds.forEach(second -> CURVES.forEach(curve -> millis.accept(millisOf(second, curve))));
        plot = new LatencyPlot(HEIGHT, TOP, BOTTOM, millis);
    }

    String svg() {
        plot.text(LEFT, 26, "font-size='14' font-weight='bold' fill='#222'", title);
        drawAxes();
        for (int i = 0; i < stretches.size(); i++) {
            double x = x((double) stretches.get(i).fromSecond() - firstSecond);
            int labelY = TOP - 8 - 16 * (i % LABEL_ROWS);
            plot.line(x, labelY - 10, x, BOTTOM, "stroke='#555' stroke-dasharray='4 3'");
            plot.text(x + 5, labelY, "fill='#222'", stretches.get(i).name());
        }
        CURVES.forEach(this::draw);
        return plot.svg();
    }

    private void drawAxes() {
        plot.grid(LEFT, RIGHT);
        long tickSeconds = 10 * Math.ceilDiv(spanSeconds, 150);
        for (long second = 0; second <= spanSeconds; second += tickSeconds) {
            plot.text(x((double) second), BOTTOM + 18, "text-anchor='middle'", Long.toString(second));
        }
        plot.text(LEFT, HEIGHT - 10, "", "the second in which an event was scheduled");
    }

    private void draw(Curve curve) {
        List<String> points = seconds.stream()
                .map(second -> plot.point(x(second.epochSecond() - firstSecond + 0.5), millisOf(second, curve)))
                .toList();
        String stroke = format("stroke='%s' stroke-width='%.1f'", curve.colour(), curve.width());
        plot.curve(points, stroke);
        double left = RIGHT - 90.0 * (CURVES.size() - CURVES.indexOf(curve));
        plot.line(left, HEIGHT - 14, left + 22, HEIGHT - 14, stroke);
        plot.text(left + 28, HEIGHT - 10, "", curve.name());
    }

    private static double millisOf(Recording.Second second, Curve curve) {
        return Math.max(1, second.millisAt(curve.percentile()));
    }

    private double x(double second) {
        return LEFT + (RIGHT - LEFT) * second / spanSeconds;
    }
}
