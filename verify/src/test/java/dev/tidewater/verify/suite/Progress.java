package dev.tidewater.verify.suite;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Prints a line for each batch that ends, a sign of life in between, the total, and last of all what failed. Any thread may call it. */
final class Progress {
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

    /** A CI service may show only the last few thousand characters of the output. */
    private static final int ROOM_FOR_FAILURES = 2_800;

    private static final int LEAST_ROOM_FOR_A_FAILURE = 200;

    private final int batches;
    private final Instant start = Instant.now();
    private final Map<Batch, Instant> running = new LinkedHashMap<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private final Map<String, FirstFailure> failures = new LinkedHashMap<>();
    private Instant lastLine = start;

    Progress(int batches) {
        this.batches = batches;
    }

    synchronized void began(Batch batch) {
        running.put(batch, Instant.now());
    }

    synchronized void ended(Batch batch, int exitCode, String output) {
        Outcome outcome = Outcome.of(exitCode, output);
        outcomes.add(outcome);
        String verdict = outcome.failed() == 0 ? "ok" : "FAILED";
        String took = since(running.remove(batch));
        print("%2d/%d  %-6s %-32s %6s  %s".formatted(outcomes.size(), batches, verdict, batch.name(), took, outcome));
        outcome.remarks().forEach(remark -> System.out.println("        " + remark));
        if (outcome.failed() > 0) {
            failures.put(batch.name(), FirstFailure.in(output));
        }
    }

    synchronized void breakALongSilence() {
        if (lastLine.plus(LONGEST_SILENCE).isBefore(Instant.now())) {
            print(running.entrySet().stream()
                    .map(entry -> entry.getKey().name() + " for " + since(entry.getValue()))
                    .collect(joining(", ", "       running ", "")));
        }
    }

    /** Returns whether all passed. */
    synchronized boolean sumUp() {
        if (outcomes.size() < batches) {
            System.out.println("\nStopped, with " + (batches - outcomes.size()) + " of " + batches + " unfinished.");
        } else {
            System.out.println("\nThe tests took " + since(start) + ".");
        }
        System.out.println(new Outcome(
                outcomes.stream().mapToInt(Outcome::passed).sum(),
                outcomes.stream().mapToInt(Outcome::failed).sum(),
                outcomes.stream().mapToInt(Outcome::skipped).sum(),
                List.of()));
        System.out.print(report(failures));
        return failures.isEmpty() && outcomes.size() == batches;
    }

    /** @param failures by the name of the batch */
    static String report(Map<String, FirstFailure> failures) {
        StringBuilder report = new StringBuilder();
        failures.forEach((batch, failure) -> {
            String heading = "\nFAILED " + batch + "\n";
            int room = Math.max(LEAST_ROOM_FOR_A_FAILURE, ROOM_FOR_FAILURES / failures.size() - heading.length() - 1);
            report.append(heading).append(failure.within(room)).append('\n');
        });
        return report.toString();
    }

    private void print(String line) {
        lastLine = Instant.now();
        System.out.printf("%6s  %s%n", since(start), line);
    }

    private static String since(Instant then) {
        Duration time = Duration.between(then, Instant.now());
        return "%d:%02d".formatted(time.toMinutes(), time.toSecondsPart());
    }
}
