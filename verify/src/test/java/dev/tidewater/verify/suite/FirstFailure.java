package dev.tidewater.verify.suite;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.regex.Pattern;

/** The test that failed first in a batch. Later failures often only follow from it. */
record FirstFailure(String test, String message, List<String> frames) {
    private static final Pattern FRAME = Pattern.compile(" {7}[\\w$./@<>-]+\\(.*\\)");
    private static final int FRAMES = 3;
    private static final int LAST_LINES = 8;

    /** Reads the output of JUnit's console launcher. */
    static FirstFailure in(String output) {
        int listed = output.lastIndexOf("\nFailures (");
        if (listed < 0) {
            List<String> lines = output.strip().lines().toList();
            List<String> last = lines.subList(Math.max(0, lines.size() - LAST_LINES), lines.size());
            return new FirstFailure("no test is named, and the output ends", oneLine(last), List.of());
        }
        List<String> lines = output.substring(listed + 1).lines().skip(1).toList();
        String test = lines.isEmpty() ? "" : lines.getFirst().strip().replace("JUnit Jupiter:", "");
        List<String> thrown = lines.stream()
                .skip(1)
                .takeWhile(line -> !line.startsWith("  JUnit ") && !line.startsWith("Test run finished"))
                .dropWhile(line -> !line.startsWith("    => "))
                .toList();
        List<String> message =
                thrown.stream().takeWhile(FRAME.asMatchPredicate().negate()).toList();
        List<String> stack = thrown.stream().filter(FRAME.asMatchPredicate()).toList();
        List<String> ours =
                stack.stream().filter(frame -> frame.contains("dev.tidewater.")).toList();
        List<String> top = (ours.isEmpty() ? stack : ours)
                .stream()
                        .limit(FRAMES)
                        .map(frame -> frame.substring(frame.indexOf('(') + 1, frame.length() - 1))
                        .toList();
        return new FirstFailure(test, oneLine(message).replaceFirst("^=> ([a-z0-9]+\\.)*", ""), top);
    }

    private static String oneLine(List<String> lines) {
        return lines.stream().map(String::strip).filter(line -> !line.isEmpty()).collect(joining(" "));
    }

    /** A message that is too long loses its middle, since an assertion ends with what it wanted. */
    String within(int characters) {
        String head = "  " + shorten(test, characters / 3) + "\n  ";
        String stack = frames.isEmpty() ? "" : "\n  at " + shorten(String.join(", ", frames), characters / 4);
        return head + shorten(message, characters - head.length() - stack.length()) + stack;
    }

    private static String shorten(String text, int characters) {
        if (text.length() <= characters) {
            return text;
        }
        String gap = " ... ";
        int kept = Math.max(0, characters - gap.length());
        int end = kept / 3;
        return text.substring(0, kept - end) + gap + text.substring(text.length() - end);
    }
}
