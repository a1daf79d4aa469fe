package dev.tidewater.verify.chaos.check;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Resource;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** P7: with state of a steady size, disk, journal, store and memory level off, and garbage goes when the load does. */
record LevellingCheck(List<Entry.Sample> samples, List<Entry.Goal> goals, Findings findings) {
    /** Over a shorter time, heaps and caches are still filling, and one outage decides a third of the run. */
    private static final Duration SHORTEST_TREND = Duration.ofMinutes(9);

    /** A leak from nothing grows by 1.8 from the middle third's level to the last's. */
    private static final double MAX_GROWTH = 1.3;

    void run() {
        ConvergenceCheck.requireGoals(goals, Entry.Goal.Kind.TIDINESS, findings);
        if (!showsTrend()) {
            return;
        }
        for (Resource resource : Resource.values()) {
            List<Long> levels = levels(resource);
            if (!levels.isEmpty()) {
                findings.require(
                        levels.get(2) <= MAX_GROWTH * levels.get(1) + resource.noise(),
                        resource,
                        " keeps growing: ",
                        levels);
            }
        }
    }

    boolean showsTrend() {
        return !samples.isEmpty()
                && samples.getLast().nanos() - samples.getFirst().nanos() >= SHORTEST_TREND.toNanos();
    }

    /** The lower quartile of each third of the run: garbage piles up during a fault, but a leak lifts the floor. */
    List<Long> levels(Resource resource) {
        List<Long> values = samples.stream()
                .filter(sample -> sample.use().containsKey(resource))
                .map(sample -> sample.use().getOrDefault(resource, 0L))
                .toList();
        int third = values.size() / 3;
        if (third == 0) {
            return List.of();
        }
        return IntStream.range(0, 3)
                .mapToObj(i -> values.subList(i * third, (i + 1) * third).stream()
                        .sorted()
                        .toList()
                        .get(third / 4))
                .toList();
    }
}
