package dev.tidewater.bench.report;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.Progress;
import dev.tidewater.bench.report.Stretch.Kind;
import java.util.ArrayList;
import java.util.List;

/** The few of a run's {@link Figures} that a newcomer wants, in plain words. */
public final class Summary {
    private Summary() {}

    /** Whether the run came to its end with every answer right. Any other is to be shown in full. */
    public static boolean suffices(Recording recording) {
        return recording.answers().wrong() == 0
                && !recording.stretches(Kind.STEADY).isEmpty();
    }

    public static List<String> lines(Recording recording) {
        List<String> lines = new ArrayList<>();
        lines.add(format(
                "All %,d events were answered correctly: none lost, none doubled.",
                recording.answers().events()));
        lines.add("");
        lines.add(row("calm", recording.sum(recording.stretches(Kind.STEADY)).millisAt(99)));
        for (Stretch rescale : recording.stretches(Kind.RESCALE)) {
            lines.add(row(rescale.name(), recording.worstP99(rescale))
                    + format(
                            " in its worst second; %s moved in %.1f s",
                            Words.bytes(rescale.counters().getOrDefault(Progress.MOVED_BYTES, 0L)),
                            rescale.secondsToFinish()));
        }
        lines.add(format(
                "  The slowest event of all these took %.0f ms.",
                recording.sum(recording.stretches(Kind.STEADY, Kind.RESCALE)).millisAt(100)));
        recording.notes().stream().filter(note -> note.startsWith("caveat")).forEach(lines::add);
        return lines;
    }

    private static String row(String name, double p99Millis) {
        return format("  %-13s p99 %4.0f ms", name, p99Millis);
    }
}
