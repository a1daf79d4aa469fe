package dev.tidewater.node.cli;

import dev.tidewater.engine.protocol.JobStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;

/** How far a plan has come, in one line. */
final class Progress {
    private static final int BAR_WIDTH = 16;

    /** The transfer's rate follows commit latency, so a longer memory would mislead. */
    private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long MIN_NANOS_FOR_A_RATE = Duration.ofMillis(500).toNanos();

    private record Point(long nanos, long bytes) {}

    private final Deque<Point> points = new ArrayDeque<>();

    String describe(JobStatus.Plan plan, long nowNanos, boolean withBar) {
        points.addLast(new Point(nowNanos, plan.bytesLanded()));
        while (nowNanos - points.getFirst().nanos() > MEMORY_NANOS) {
            points.removeFirst();
        }
        long total = plan.bytesLanded() + plan.bytesLeft();
        int landed = Math.max(0, plan.ranges() - plan.movingRanges());
        double share = total > 0 ? (double) plan.bytesLanded() / total : (double) landed / Math.max(1, plan.ranges());
        int percent = plan.movingRanges() == 0 ? 100 : (int) Math.min(99, 100 * share);
        int filled = percent * BAR_WIDTH / 100;
        return String.format(
                Locale.ROOT,
                "%s%3d%%  %d/%d ranges  %s/%s  %s",
                withBar ? "[" + "#".repeat(filled) + "-".repeat(BAR_WIDTH - filled) + "]" : "",
                percent,
                landed,
                plan.ranges(),
                Words.bytes(plan.bytesLanded()),
                Words.bytes(total),
                outlook(plan));
    }

    private String outlook(JobStatus.Plan plan) {
        if (plan.movingRanges() == 0) {
            return "finishing";
        }
        long nanos = points.getLast().nanos() - points.getFirst().nanos();
        long bytes = points.getLast().bytes() - points.getFirst().bytes();
        if (nanos < MIN_NANOS_FOR_A_RATE || bytes <= 0) {
            return "time left unknown";
        }
        double rate = bytes * 1e9 / nanos;
        return Words.bytes(Math.round(rate)) + "/s  " + Words.seconds((long) Math.ceil(plan.bytesLeft() / rate))
                + " left";
    }
}
