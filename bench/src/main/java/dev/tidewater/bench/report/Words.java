package dev.tidewater.bench.report;

import java.util.Locale;

/** Figures as people read them, the same in every locale. */
public final class Words {
    private Words() {}

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
    public static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }

    public static String bytes(long bytes) {
        return bytes >= 1e9 ? format("%.2f GB", bytes / 1e9) : format("%.1f MB", bytes / 1e6);
    }
}
