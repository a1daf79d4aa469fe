package dev.tidewater.verify.sim.twins;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Judges what a twin's {@link Step#WATCHDOG}s report. Processing time differs between twins, so these reports have rules and no one right
 * list. Above all, a timer must not overtake the records that Kafka had when it fell due, however far behind the job was.
 */
final class Silences {
    /** A job that keeps up may fire a timer ahead of a record that is this new, since the record is still on its way through the stages. */
    private static final long UNDER_WAY_MILLIS = 1_000;

    /** @param count how many records the key had had, of which the last set the timer */
    private record Report(long count, long dueMillis, long publishedMillis) {}

    private record Watched(int step, String key) {}

    private final Map<Watched, List<Report>> reports = new HashMap<>();

    static String report(int step, long count, long dueMillis) {
        return step + " " + count + " " + dueMillis;
    }

    void add(String key, String report, long nowMillis) {
        String[] words = report.split(" ", -1);
        reports.computeIfAbsent(new Watched(Integer.parseInt(words[0]), key), _ -> new ArrayList<>())
                .add(new Report(Long.parseLong(words[1]), Long.parseLong(words[2]), nowMillis));
    }

    /** @param keptUp whether the job was never behind, so that it must have seen every long silence */
    Optional<String> breachOf(int step, String key, List<Item> items, boolean keptUp) {
        List<Long> arrivals = items.stream()
                .map(item -> item.source().arrivalMillis())
                .sorted()
                .toList();
        List<Report> own = reports.getOrDefault(new Watched(step, key), List.of());
        long lastCount = 0;
        for (Report report : own) {
            long arrived = arrivals.stream()
                    .filter(millis -> millis <= report.dueMillis() - UNDER_WAY_MILLIS)
                    .count();
            if (report.count() < arrived) {
                return Optional.of(
                        "a timer of " + key + " overtook records: Kafka had " + arrived + " before " + report);
            }
            if (report.count() <= lastCount || report.publishedMillis() < report.dueMillis()) {
                return Optional.of("a timer of " + key + " fired twice or early: " + report);
            }
            lastCount = report.count();
        }
        for (int count = 1; count <= arrivals.size(); count++) {
            boolean isLong = count == arrivals.size()
                    || (keptUp
                            && arrivals.get(count) - arrivals.get(count - 1)
                                    > Step.SILENCE.toMillis() + 2 * UNDER_WAY_MILLIS);
            if (isLong && !own.stream().map(Report::count).toList().contains((long) count)) {
                return Optional.of("no timer of " + key + " fired in the silence after its record number " + count);
            }
        }
        return Optional.empty();
    }
}
