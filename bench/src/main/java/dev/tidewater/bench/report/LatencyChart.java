package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;

/** One run's latency, second by second, as SVG on a log scale. The warm-up at its start is left out. */
final class LatencyChart {
    private static final int WIDTH = 960;
    private static final int HEIGHT = 400;
    private static final int LEFT = 64;
    private static final int RIGHT = WIDTH - 20;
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
    private final int lowestDecade;
    private final int highestDecade;
    private final List<String> shapes = new ArrayList<>();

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
        lowestDecade = (int) Math.floor(Math.log10(millis.getMin()));
        highestDecade = (int) Math.ceil(Math.log10(millis.getMax()));
    }

    String svg() {
        shapes.add(format("<rect width='%d' height='%d' fill='white'/>", WIDTH, HEIGHT));
        text(LEFT, 26, "font-size='14' font-weight='bold' fill='#222'", title);
        drawAxes();
        for (int i = 0; i < stretches.size(); i++) {
            double x = x((double) stretches.get(i).fromSecond() - firstSecond);
            int labelY = TOP - 8 - 16 * (i % LABEL_ROWS);
            line(x, labelY - 10, x, BOTTOM, "stroke='#555' stroke-dasharray='4 3'");
            text(x + 5, labelY, "fill='#222'", stretches.get(i).name());
        }
        CURVES.forEach(this::draw);
        return format(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%1$d' height='%2$d' viewBox='0 0 %1$d %2$d'"
                        + " font-family='Helvetica, Arial, sans-serif' font-size='12' fill='#555'>%n%3$s%n</svg>%n",
                WIDTH, HEIGHT, String.join("\n", shapes));
    }

    private void drawAxes() {
        for (int decade = lowestDecade; decade <= highestDecade; decade++) {
            double millis = Math.pow(10, decade);
            String label = millis < 1000 ? format("%.0f ms", millis) : format("%.0f s", millis / 1000);
            text(LEFT - 8, y(millis) + 4, "text-anchor='end'", label);
            for (int step = 1; step < (decade < highestDecade ? 10 : 2); step++) {
                line(LEFT, y(step * millis), RIGHT, y(step * millis), step == 1 ? "stroke='#ccc'" : "stroke='#f2f2f2'");
            }
        }
        long tickSeconds = 10 * Math.ceilDiv(spanSeconds, 150);
        for (long second = 0; second <= spanSeconds; second += tickSeconds) {
            text(x((double) second), BOTTOM + 18, "text-anchor='middle'", Long.toString(second));
        }
        text(LEFT, HEIGHT - 10, "", "the second in which an event was scheduled");
    }

    private void draw(Curve curve) {
        String points = seconds.stream()
                .map(second ->
                        format("%.1f,%.1f", x(second.epochSecond() - firstSecond + 0.5), y(millisOf(second, curve))))
                .collect(Collectors.joining(" "));
        String stroke = format("stroke='%s' stroke-width='%.1f'", curve.colour(), curve.width());
        shapes.add(format("<polyline fill='none' stroke-linejoin='round' %s points='%s'/>", stroke, points));
        double left = RIGHT - 90.0 * (CURVES.size() - CURVES.indexOf(curve));
        line(left, HEIGHT - 14, left + 22, HEIGHT - 14, stroke);
        text(left + 28, HEIGHT - 10, "", curve.name());
    }

    private static double millisOf(Recording.Second second, Curve curve) {
        return Math.max(1, second.millisAt(curve.percentile()));
    }

    private double x(double second) {
        return LEFT + (RIGHT - LEFT) * second / spanSeconds;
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
