package dev.tidewater.verify.suite;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What became of a batch, from the exit code and output of JUnit's console launcher.
 *
 * @param remarks why tests were skipped, how they failed, and any line that they began with {@code Note:}
 */
record Outcome(int passed, int failed, int skipped, List<String> remarks) {
    private static final int MAX_FAILURE_LINES = 60;

    static Outcome of(int exitCode, String output) {
        int passed = count(output, "tests successful");
        int skipped = count(output, "(?:tests|containers) (?:skipped|aborted)");
        // A JVM that ends before JUnit's summary has failed, even if it ends with 0.
        if (exitCode == 0 && passed + skipped > 0) {
            return new Outcome(passed, 0, skipped, withNotes(output, reasonsToSkip(output)));
        }
        int failed = Math.max(1, count(output, "(?:tests|containers) failed"));
        return new Outcome(passed, failed, skipped, withNotes(output, failures(output)));
    }

    private static List<String> withNotes(String output, List<String> remarks) {
        return Stream.concat(output.lines().filter(line -> line.startsWith("Note: ")), remarks.stream())
                .toList();
    }

    private static int count(String output, String what) {
        return Pattern.compile("^\\[ +(\\d+) " + what + " +]$", Pattern.MULTILINE)
                .matcher(output)
                .results()
                .mapToInt(line -> Integer.parseInt(line.group(1)))
                .sum();
    }

    private static List<String> reasonsToSkip(String output) {
        return Pattern.compile("-- .* \\[[AS]] (.*)")
                .matcher(output)
                .results()
                .map(line -> "skipped: " + line.group(1))
                .distinct()
                .toList();
    }

    private static List<String> failures(String output) {
        int listed = output.lastIndexOf("\nFailures (");
        if (listed >= 0) {
            return output.substring(listed + 1)
                    .lines()
                    .takeWhile(line -> !line.startsWith("Test run finished"))
                    .limit(MAX_FAILURE_LINES)
                    .toList();
        }
        List<String> lines = output.lines().toList();
        return lines.subList(Math.max(0, lines.size() - MAX_FAILURE_LINES), lines.size());
    }

    @Override
    public String toString() {
        return passed + " passed, " + failed + " failed" + (skipped > 0 ? ", " + skipped + " skipped" : "");
    }
}
