package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Whether anybody needs to do anything about the job, and if so why. A move is no reason, and nor is code that the job has not taken up. */
public record Health(boolean healthy, List<String> reasons) {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    /** The one verdict, which the status, the metrics and the console all show. */
    public static Health of(JobStatus status) {
        List<String> reasons = reasonsOf(status).stream()
                .filter(problem -> !UpgradeProblem.leavesJobHealthy(problem))
                .map(Problem::text)
                .toList();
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
}
