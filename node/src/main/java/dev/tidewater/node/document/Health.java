package dev.tidewater.node.document;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Whether anybody needs to do anything about the job, and if so why. A move is no reason. */
public record Health(boolean healthy, List<String> reasons) {
    private static final int MOST_SECONDS_OF_LAG = 30;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    /** The one verdict, which the status, the metrics and the console all show. */
    public static Health of(JobStatus status) {
        List<String> reasons = reasonsOf(status).stream().map(Problem::text).toList();
        return new Health(reasons.isEmpty(), reasons);
    }

    /** The job's own problems, and those that its figures show. */
    public static List<Problem> reasonsOf(JobStatus status) {
        List<Problem> reasons = new ArrayList<>(problemsOf(status));
        if (reasons.isEmpty() && status.wantedWorkers() == 0) {
            reasons.add(JobProblem.JOB_NOT_STARTED
                    .of(status.job(), "the job has not been started; 'tidewater rescale N' starts it on N workers")
                    .withRemedy("tidewater rescale N"));
        }
        List<JobStatus.Worker> behind = status.workers().stream()
                .filter(worker -> secondsOfLag(worker) > MOST_SECONDS_OF_LAG)
                .sorted((one, other) -> Long.compare(secondsOfLag(other), secondsOfLag(one)))
                .toList();
        if (!behind.isEmpty()) {
            String id = behind.getFirst().info().id();
            String text = "%s has about %d s of input waiting, at its present rate%s"
                    .formatted(
                            id,
                            secondsOfLag(behind.getFirst()),
                            behind.size() == 1 ? "" : ", and " + (behind.size() - 1) + " more are behind");
            reasons.add(WorkerProblem.WORKER_LAGGING.of(id, text));
        }
        return reasons;
    }

    /** A job's exception may quote a stranger's record, which must not forge a line or steer the operator's terminal. */
    static List<Problem> problemsOf(JobStatus status) {
        return status.problems().stream()
                .map(problem -> problem.withText(
                        CONTROL_CHARACTER.matcher(problem.text()).replaceAll(" ")))
                .toList();
    }

    Health with(List<String> more) {
        return new Health(
                healthy && more.isEmpty(),
                Stream.concat(reasons.stream(), more.stream()).toList());
    }

    /** A range's lag counts its whole partition. The controller reports a range that processes nothing as stalled, and gives it no rate. */
    private static long secondsOfLag(JobStatus.Worker worker) {
        double waiting = worker.ranges().stream()
                .filter(range ->
                        range.eventsPerSecond() > 0 && !range.waitsFor().equals(Optional.of(Wait.TRANSACTION)))
                .mapToDouble(
                        range -> (double) range.lag() * range.range().slice().width() / Keys.HASH_LIMIT)
                .sum();
        long rate =
                worker.ranges().stream().mapToLong(RangeStatus::eventsPerSecond).sum();
        return rate == 0 ? 0 : Math.round(waiting / rate);
    }
}
