package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** An SVG picture whose vertical axis is latency, on a log scale of whole decades. */
public final class LatencyPlot {
    public static final int LEFT = 64;
    private static final int WIDTH = 960;
    public static final int RIGHT = WIDTH - 20;

    private final int height;
    private final int top;
    private final int bottom;
    private final int lowestDecade;
    private final int highestDecade;
    private final List<String> shapes = new ArrayList<>();

    /** The axis runs from {@code bottom} to {@code top}, in pixels, and has room for all of {@code millis}. */
    public LatencyPlot(int height, int top, int bottom, DoubleSummaryStatistics millis) {
        this.height = height;
        this.top = top;
        this.bottom = bottom;
        this.lowestDecade = (int) Math.floor(Math.log10(millis.getMin()));
        this.highestDecade = (int) Math.ceil(Math.log10(millis.getMax()));
        shapes.add(format("<rect width='%d' height='%d' fill='white'/>", WIDTH, height));
        for (int decade = lowestDecade; decade <= highestDecade; decade++) {
            double tick = Math.pow(10, decade);
            String label = tick < 1000 ? format("%.0f ms", tick) : format("%.0f s", tick / 1000);
            text(LEFT - 8, y(tick) + 4, "text-anchor='end'", label);
        }
    }

    public void grid(double left, double right) {
        for (int decade = lowestDecade; decade <= highestDecade; decade++) {
            for (int step = 1; step < (decade < highestDecade ? 10 : 2); step++) {
                double y = y(step * Math.pow(10, decade));
                line(left, y, right, y, step == 1 ? "stroke='#ccc'" : "stroke='#f2f2f2'");
            }
        }
    }

    /** One point of a {@link #curve}. */
    public String point(double x, double millis) {
        return format("%.1f,%.1f", x, y(millis));
    }

    public void curve(List<String> points, String style) {
        shapes.add(format(
                "<polyline fill='none' stroke-linejoin='round' %s points='%s'/>", style, String.join(" ", points)));
    }

    public void line(double x1, double y1, double x2, double y2, String style) {
        shapes.add(format("<line x1='%.1f' y1='%.1f' x2='%.1f' y2='%.1f' %s/>", x1, y1, x2, y2, style));
    }

    public void text(double x, double y, String style, String words) {
        shapes.add(format("<text x='%.1f' y='%.1f' %s>%s</text>", x, y, style, words));
    }

    public String svg() {
        return format(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%1$d' height='%2$d' viewBox='0 0 %1$d %2$d'"
                        + " font-family='Helvetica, Arial, sans-serif' font-size='12' fill='#555'>%n%3$s%n</svg>%n",
                WIDTH, height, String.join("\n", shapes));
    }

    private double y(double millis) {
        return bottom - (bottom - top) * (Math.log10(millis) - lowestDecade) / (highestDecade - lowestDecade);
    }
}
