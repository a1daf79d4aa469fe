package dev.tidewater.verify.chaos;

import dev.tidewater.verify.chaos.clients.Administrator;
import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Repeats;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Status;
import dev.tidewater.verify.chaos.cluster.Repair;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * An output loses acknowledged results, when a copy that is behind is elected under load. The job must say so, and go on once the
 * operator has done what it advises. The follower has read the lost results by then, so the usual checks see any that come twice.
 */
record UncleanElection(Operator operator, Blocks blocks) {
    private static final int AHEAD = 1;
    private static final int BEHIND = 2;
    private static final String STAMP_LIMIT = "message.timestamp.before.max.ms";
    private static final Duration A_WHILE = Duration.ofSeconds(3);

    /** Says whether the job runs afterwards. */
    boolean run() throws IOException {
        Workload workload = operator.workload();
        Administrator kafka = operator.kafka();
        Follower follower = workload.follower();
        List<String> output = output();
        Set<TopicPartition> partitions = follower.positions(output).keySet();
        kafka.makeLeader(AHEAD, output::contains);
        kafka.configure(output, Map.of("min.insync.replicas", "1"));
        place(partitions, List.of(AHEAD, BEHIND));
        Map<TopicPartition, Long> kept = operator.readToTheEnd(output);

        Repair reconnect = operator.cluster().stopFetches(BEHIND, AHEAD);
        sendWhile(() -> {
            kafka.awaitCopiesInSync(partitions, 1);
            Routine.sleep(A_WHILE.toMillis());
        });
        if (!operator.await("results come from one copy", workload.backlog())) {
            return false;
        }
        Routine.sleep(A_WHILE.toMillis());
        Map<TopicPartition, Long> ends = operator.readToTheEnd(output);
        operator.setting().recorder().note("the output goes back from " + ends + " to " + kept);
        follower.divert(new Repeats(
                operator.operations().outputLosses().tailsOfOutputs(),
                operator.setting().recorder()));

        follower.close();
        Repair restart = operator.cluster().killBroker(AHEAD);
        sendWhile(() -> {
            kafka.electUncleanly(partitions, BEHIND);
            Routine.sleep(A_WHILE.toMillis());
        });
        follower.goOnFrom(kept);
        reconnect.run();
        restart.run();
        place(partitions, List.of(BEHIND, AHEAD, 3));
        kafka.configure(output, Map.of("min.insync.replicas", "2"));

        boolean freed = operator.awaitUnhealthy(
                        "lost results",
                        "output-in-doubt|output-tail-lost",
                        output.getFirst(),
                        "resume-output|accept-loss")
                && operator.await("the job goes on after the loss", this::followAdvice)
                && operator.recovery().test("once the loss is accepted");
        kafka.configure(output, Map.of(STAMP_LIMIT, "300000"));
        operator.readToTheEnd(workload.outputs());
        follower.divert(_ -> false);
        return freed;
    }

    private Optional<String> followAdvice() {
        blocks.resendAsAdvised();
        // The dead broker never answered the last batches, so the job waits until they are too old to be taken.
        operator.setting().api().latest().stream()
                .flatMap(status -> status.codedProblems().stream())
                .filter(problem -> problem.code().equals("output-resuming"))
                .findAny()
                .ifPresent(_ -> operator.kafka().configure(output(), Map.of(STAMP_LIMIT, "15000")));
        operator.advice("accept-loss").forEach(remedy -> operator.cluster().command(Operator.with(remedy, "--yes")));
        return operator.workload()
                .backlog()
                .get()
                .or(() -> operator.setting()
                        .api()
                        .status()
                        .map(Status::unrest)
                        .orElse(Optional.of("no node gives a status")));
    }

    private List<String> output() {
        return operator.workload().outputs().subList(0, 1);
    }

    private void sendWhile(Runnable step) {
        operator.workload().flush();
        try (var _ = new Routine("sender", operator.workload()::sendDue)) {
            step.run();
        }
        operator.workload().flush();
    }

    private void place(Set<TopicPartition> partitions, List<Integer> brokers) {
        operator.kafka().reassign(partitions.stream().collect(Collectors.toMap(each -> each, _ -> brokers)));
    }
}
