package dev.tidewater.verify.sim.twins;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Judges what a twin's {@link Step#WATCHDOG}s report. Each record sets a deadline, which then fires or is cancelled by the key's next record.
 * Processing time differs between twins, so these reports have rules and no one right list. The rules go by when Kafka appended each record.
 */
final class Silences {
    /** The nodes' clocks are rounded, and a controller knows the brokers' time only to within a round trip. */
    private static final long CLOCK_ERROR_MILLIS = 100;

    /** A node that watches may take so long to see where a partition ends. */
    private static final long WATCHED_WITHIN_MILLIS = 400;

    /** In a job that keeps up, a record takes less than this to come through all stages, and so does a mark. */
    private static final long UNDER_WAY_MILLIS = 1_000;

    /** @param count how many records the key had had, of which the last set the deadline */
    private record Report(long count, long dueMillis, boolean hasFired, long publishedMillis) {}

    private record Watched(int step, String key) {}

    private final Map<Watched, List<Report>> reports = new HashMap<>();

    static String report(int step, long count, long dueMillis, boolean hasFired) {
        return step + " " + count + " " + dueMillis + " " + hasFired;
    }

    void add(String key, String report, long nowMillis) {
        String[] words = report.split(" ", -1);
        reports.computeIfAbsent(new Watched(Integer.parseInt(words[0]), key), _ -> new ArrayList<>())
                .add(new Report(
                        Long.parseLong(words[1]), Long.parseLong(words[2]), Boolean.parseBoolean(words[3]), nowMillis));
    }

    /**
     * @param keptUp whether the job was never behind, so that it must have seen every long silence
     * @param isPlaced whether the job must know which deadlines a record came after, however far behind it was
     */
    Optional<String> breachOf(int step, String key, List<Item> items, boolean keptUp, Predicate<Sent> isPlaced) {
        List<Sent> records = items.stream()
                .map(Item::source)
                .sorted(Comparator.comparingLong(Sent::arrivalMillis))
                .toList();
        List<Report> own = reports.getOrDefault(new Watched(step, key), List.of());
        for (int count = 1; count <= Math.max(own.size(), records.size()); count++) {
            if (count > own.size()) {
                return Optional.of("the deadline of " + key + " after its record number " + count + " never ended");
            }
            Report report = own.get(count - 1);
            boolean isEarly = report.hasFired() && report.publishedMillis() < report.dueMillis();
            if (report.count() != count || count > records.size() || isEarly) {
                return Optional.of("a timer of " + key + " fired twice or early: " + report);
            }
            if (count < records.size()) {
                Sent next = records.get(count);
                long lateMillis = next.arrivalMillis() - report.dueMillis();
                long silentMillis =
                        next.arrivalMillis() - records.get(count - 1).arrivalMillis();
                if (report.hasFired() && lateMillis < -CLOCK_ERROR_MILLIS) {
                    return Optional.of("a timer of " + key + " overtook " + next + ": " + report);
                }
                boolean mustFire = (isPlaced.test(next) && lateMillis > WATCHED_WITHIN_MILLIS + CLOCK_ERROR_MILLIS)
                        || (keptUp && silentMillis > Step.SILENCE.toMillis() + 2 * UNDER_WAY_MILLIS);
                if (mustFire && !report.hasFired()) {
                    return Optional.of("a timer of " + key + " was cancelled by the later " + next + ": " + report);
                }
            }
        }
        return Optional.empty();
    }
}
