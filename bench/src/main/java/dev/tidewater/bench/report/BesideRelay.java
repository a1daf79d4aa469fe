package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A stretch's p99 for the job and for the relay. No figure is ever made from the relay's.
 *
 * @param worstSecond the job's, counted from the start of the stretch
 * @param relayThenP99Ms the relay's in the job's worst second
 * @param relayWorstP99Ms the relay's in its own worst second
 */
record BesideRelay(
        String stretch,
        double p99Ms,
        double relayP99Ms,
        long worstSecond,
        double worstP99Ms,
        double relayThenP99Ms,
        double relayWorstP99Ms) {

    /** Of each measured stretch in which the relay ran. */
    static List<BesideRelay> all(Recording recording) {
        return recording.stretches().stream()
                .filter(stretch -> stretch.kind() != Stretch.Kind.WARM_UP)
                .flatMap(stretch -> of(recording, stretch).stream())
                .toList();
    }

    static List<String> lines(Recording recording) {
        List<BesideRelay> rows = all(recording);
        if (rows.isEmpty()) {
            return List.of();
        }
        int width = rows.stream().mapToInt(row -> row.stretch.length()).max().orElseThrow();
        String layout = "  %-" + width + "s  %17s  %25s  %13s";
        List<String> lines = new ArrayList<>();
        lines.add("p99 in ms, of the job / of a plain relay on the same brokers, which changes no figure:");
        lines.add(format(layout, "", "whole stretch", "the job's worst second", "relay's worst"));
        for (BesideRelay row : rows) {
            lines.add(format(
                    layout,
                    row.stretch,
                    format("%.1f / %.1f", row.p99Ms, row.relayP99Ms),
                    format("%.1f / %.1f in %2d", row.worstP99Ms, row.relayThenP99Ms, row.worstSecond),
                    format("%.1f", row.relayWorstP99Ms)));
        }
        return lines;
    }

    private static Optional<BesideRelay> of(Recording recording, Stretch stretch) {
        Recording.Second whole = recording.sum(List.of(stretch));
        double relayWorst = recording
                .secondsOf(stretch)
                .mapToDouble(second -> second.relayMillisAt(99))
                .max()
                .orElse(0);
        return recording
                .worstSecond(stretch)
                .filter(_ -> whole.hasProbes())
                .map(worst -> new BesideRelay(
                        stretch.name(),
                        whole.millisAt(99),
                        whole.relayMillisAt(99),
                        worst.epochSecond() - stretch.fromSecond(),
                        worst.millisAt(99),
                        worst.relayMillisAt(99),
                        relayWorst));
    }
}
