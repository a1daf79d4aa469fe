package dev.tidewater.node.cli;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Numbers as people read them. */
final class Words {
    private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

    private Words() {}

    static String count(long number, String noun) {
        return number + " " + noun + (number == 1 ? "" : "s");
    }

    static String seconds(long seconds) {
        Duration length = Duration.ofSeconds(seconds);
        if (length.abs().toMinutes() < 2) {
            return seconds + " s";
        }
        if (length.abs().toHours() < 2) {
            return Math.round(seconds / 60.0) + " min";
        }
        return length.abs().toDays() < 2 ? length.toHours() + " h" : length.toDays() + " days";
    }

    static String bytes(long bytes) {
        if (bytes < 1024) {
            return bytes + " B";
        }
        int unit = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes)) / 10;
        return String.format(Locale.ROOT, "%.1f %s", bytes / Math.pow(1024, unit), UNITS.get(unit));
    }
}
