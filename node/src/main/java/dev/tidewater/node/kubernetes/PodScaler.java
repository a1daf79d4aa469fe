package dev.tidewater.node.kubernetes;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.RemoteJob;
import dev.tidewater.node.remote.UnavailableException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Follows one job with one Deployment. It remembers nothing that matters, so it may be restarted at any time. */
public final class PodScaler {
    private final RemoteJob job;
    private final WorkerDeployment deployment;
    private final int spares;
    private final Consumer<String> log;
    private String lastLine = "";

    public PodScaler(RemoteJob job, WorkerDeployment deployment, int spares, Consumer<String> log) {
        this.job = job;
        this.deployment = deployment;
        this.spares = spares;
        this.log = log;
    }

    /** Changes nothing while the job or Kubernetes cannot answer. Throws {@link ProblemException} if only an operator can help. */
    public void runRound() {
        try {
            // The status is read last, so that a pod which it does not list has really not joined.
            Replicas now = deployment.read();
            ScalingStep.Wish wish = wishOf(job.status());
            ScalingStep step = ScalingStep.towards(wish, now);
            if (step.replicas() != now.count()) {
                deployment.scale(now, step.replicas());
            }
            step.costs().forEach(deployment::setDeletionCost);
            say("The job wants %d pods with its spares, and %s has %d%s"
                    .formatted(
                            wish.pods(),
                            deployment,
                            step.replicas(),
                            step.delay().map(why -> ": " + why).orElse("")));
        } catch (UnavailableException e) {
            say("Waiting: " + e.getMessage());
        }
    }

    private ScalingStep.Wish wishOf(Status status) {
        if (status.capacity().policy().equals(Scaling.ALL_WORKERS)) {
            throw new ProblemException("the job runs with --use-all-workers, so it wants however many pods there are;"
                    + " give its controllers --schedule or --autoscale instead, or use 'kubectl scale'");
        }
        return new ScalingStep.Wish(
                Math.max(1, status.capacity().wantedMachines()) + spares,
                status.workers().stream().map(Status.Worker::id).collect(Collectors.toSet()),
                status.spares().stream()
                        .filter(spare -> spare.is(Readiness.WARM))
                        .map(Status.Worker::id)
                        .collect(Collectors.toSet()));
    }

    private void say(String line) {
        if (!line.equals(lastLine)) {
            lastLine = line;
            log.accept(line);
        }
    }
}
