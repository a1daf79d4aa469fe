package dev.tidewater.verify.chaos.clients;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of {@code GET /v1/status} that the checker uses. */
public record Status(
        String job,
        Health health,
        String controller,
        boolean running,
        int wantedWorkers,
        int partitions,
        List<String> problems,
        List<Problem> codedProblems,
        Plan plan,
        List<Worker> workers,
        List<Worker> spares) {

    public record Health(boolean healthy, List<String> reasons) {}

    public record Problem(
            String code, String subject, @Nullable String remedy, String text) {}

    public record Plan(long number, boolean finished) {}

    public record Worker(String id, String http, long term, String role, List<Range> ranges) {}

    public record Range(
            String range, int partition, int from, int until, long epoch, String phase, long offset, long lag) {
        public boolean overlaps(Range other) {
            return partition == other.partition && from < other.until && other.from < until;
        }
    }

    public List<Range> ranges() {
        return workers.stream().flatMap(worker -> worker.ranges().stream()).toList();
    }

    public boolean has(String worker) {
        return Stream.concat(workers.stream(), spares.stream())
                .anyMatch(each -> each.id().equals(worker));
    }

    /** Why the job is not at rest, if it is not. */
    public Optional<String> unrest() {
        List<String> roles = workers.stream().map(Worker::role).toList();
        List<Range> moving = ranges().stream()
                .filter(range -> !range.phase().equals("settled"))
                .toList();
        if (!problems.isEmpty()) {
            return Optional.of("the job reports " + problems);
        } else if (!moving.isEmpty()) {
            return Optional.of("these have not settled: " + moving);
        } else if (roles.size() != wantedWorkers || !roles.stream().allMatch("active"::equals)) {
            return Optional.of(wantedWorkers + " workers are wanted, and there are " + roles);
        } else if (!running || !plan.finished()) {
            return Optional.of("plan " + plan.number() + " has not finished");
        }
        return Optional.empty();
    }

    /** What the controllers have forgotten since they gave an earlier status, if anything. */
    public Optional<String> lossSince(Status earlier) {
        boolean kept = plan.number() > earlier.plan.number()
                || (plan.number() == earlier.plan.number() && wantedWorkers == earlier.wantedWorkers);
        return kept
                ? Optional.empty()
                : Optional.of("plan %d for %d workers has given way to plan %d for %d"
                        .formatted(earlier.plan.number(), earlier.wantedWorkers, plan.number(), wantedWorkers));
    }

    Stream<String> urls() {
        return Stream.concat(workers.stream(), spares.stream()).map(Worker::http);
    }

    List<Entry.Tenure> tenures() {
        return workers.stream()
                .flatMap(worker -> worker.ranges().stream()
                        .map(range -> new Entry.Tenure(
                                range.epoch(), worker.term(), range.partition(), range.from(), range.until())))
                .toList();
    }
}
