package dev.tidewater.engine.controller.status;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Holds the age of each range's oldest unanswered event to the job's objective, and names the worst range that misses it. */
final class LateRanges {
    private record Late(Range range, String owner, Duration age) {}

    private final Duration objective;
    private final List<Late> late = new ArrayList<>();

    LateRanges(Duration objective) {
        this.objective = objective;
    }

    /** One that is stalled or reports a problem is left out, since that says more. A new job's wait for its tables is no trouble. */
    void add(RangeStatus range, String owner, Duration oldestEvent) {
        if (oldestEvent.compareTo(objective) > 0
                && !range.isStalled()
                && range.problem().isEmpty()
                && !range.waitsFor().equals(Optional.of(Wait.TABLE))) {
            late.add(new Late(range.range(), owner, oldestEvent));
        }
    }

    /** The age is given in doublings of the objective, so that a command which follows the status prints few lines. */
    Optional<Problem> problem() {
        return late.stream().max(Comparator.comparing(Late::age)).map(worst -> {
            long others = late.stream().map(Late::owner).distinct().count() - 1;
            Duration age = objective.multipliedBy(Long.highestOneBit(worst.age().dividedBy(objective)));
            return WorkerProblem.WORKER_LAGGING.of(
                    worst.owner(),
                    "%s is behind: events of %s have waited for over %s, and latency-objective is %s%s"
                            .formatted(
                                    worst.owner(),
                                    worst.range(),
                                    words(age),
                                    words(objective),
                                    others == 0 ? "" : "; " + (others + 1) + " workers are behind in all"));
        });
    }

    private static String words(Duration time) {
        return time.toMillisPart() == 0 ? time.toSeconds() + " s" : time.toMillis() + " ms";
    }
}
