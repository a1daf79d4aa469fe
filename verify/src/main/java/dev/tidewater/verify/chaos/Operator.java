package dev.tidewater.verify.chaos;

import static dev.tidewater.verify.chaos.record.Entry.Goal.Kind.OPERATIONS;

import dev.tidewater.verify.chaos.clients.Administrator;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Status;
import dev.tidewater.verify.chaos.cluster.Cluster;
import dev.tidewater.verify.chaos.cluster.Operation;
import dev.tidewater.verify.chaos.cluster.Operations;
import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Plays the person on call, who knows only what {@code status} says and what the commands print.
 *
 * @param recovery waits until the job has caught up and is at rest after something, and says whether it did
 */
record Operator(
        Workload.Setting setting,
        Workload workload,
        Cluster cluster,
        Administrator kafka,
        Operations operations,
        Predicate<String> recovery) {
    private static final int UNCONFIRMED = 7;

    /** One operation, which says whether the run can go on after it. */
    interface Drill {
        boolean run() throws IOException;
    }

    static List<String> with(List<String> command, String option) {
        return Stream.concat(command.stream(), Stream.of(option)).toList();
    }

    /** Does nothing unless the operation was asked for. */
    boolean drill(Operation operation, Drill drill) throws IOException {
        if (!setting.options().operations().contains(operation)) {
            return true;
        }
        Recorder recorder = setting.recorder();
        recorder.note("drill: " + operation);
        long startNanos = recorder.nanos();
        boolean passed = drill.run() && recovery.test("after " + operation);
        recorder.add(new Entry.Operated(startNanos, recorder.nanos(), operation + " alone"));
        return passed;
    }

    /** Waits for a condition, which names what is still in the way. */
    boolean await(String goal, Supplier<Optional<String>> obstacle) {
        return setting.goals().require(OPERATIONS, goal, obstacle);
    }

    /** As {@link #await}, for less than the run's patience. */
    boolean await(String goal, Duration patience, Supplier<Optional<String>> obstacle) {
        return new Goals(patience, setting.recorder()).require(OPERATIONS, goal, obstacle);
    }

    boolean require(String goal, boolean holds, Object otherwise) {
        return await(goal, Duration.ZERO, () -> holds ? Optional.empty() : Optional.of(otherwise.toString()));
    }

    /**
     * Waits until the job is unhealthy, with a problem whose code matches {@code codes}.
     *
     * @param patterns what its text must also tell a person
     */
    boolean awaitUnhealthy(String cause, String codes, String... patterns) {
        return await("the status names " + cause, () -> {
            Optional<Status> status = setting.api().status();
            boolean named = status.filter(said -> !said.health().healthy()).stream()
                    .flatMap(said -> said.codedProblems().stream())
                    .filter(problem -> problem.code().matches(codes))
                    .map(Status.Problem::text)
                    .anyMatch(reason -> Stream.of(patterns)
                            .allMatch(each ->
                                    Pattern.compile(each).matcher(reason).find()));
            return named ? Optional.empty() : Optional.of("it says " + status.map(Status::codedProblems));
        });
    }

    /** The uses of a command that the status advises, as far as it gives them with values, and each without the program's name. */
    List<List<String>> advice(String command) {
        Pattern quoted = Pattern.compile("tidewater (" + command + "(?: --[a-z]+ [\\w.-]*\\w)*)");
        return setting.api().latest().stream()
                .flatMap(status -> status.codedProblems().stream())
                .flatMap(problem -> Stream.ofNullable(problem.remedy()))
                .flatMap(remedy -> quoted.matcher(remedy).results())
                .map(found -> List.of(found.group(1).split(" ", -1)))
                .distinct()
                .toList();
    }

    /** Requires a remedy to say what it would give up, and to be left undone for want of a confirmation. */
    boolean askAbout(List<String> remedy) {
        Cluster.Reply reply = cluster.command(remedy);
        return require(remedy.getFirst() + " waits for --yes", reply.code() == UNCONFIRMED, reply);
    }

    /** Returns what the remedy said that it gave up, unless it was not carried out. */
    Optional<String> confirm(List<String> remedy) {
        Cluster.Reply reply = cluster.command(with(remedy, "--yes"));
        return require(remedy.getFirst() + " is carried out", reply.code() == 0, reply)
                ? Optional.of(reply.text())
                : Optional.empty();
    }

    /** Sends for so long, and waits until Kafka has it all. */
    void send(Duration duration) {
        workload.flush();
        try (var _ = new Routine("sender", workload::sendDue)) {
            Routine.sleep(duration.toMillis());
        }
        workload.flush();
    }

    /** Waits until the follower has read all that these topics hold, and returns their ends. */
    Map<TopicPartition, Long> readToTheEnd(List<String> topics) {
        return workload.follower().readToTheEnd(topics, kafka);
    }

    /** Kills every node, empties every disk, and starts them again. */
    void restartFromNothing() throws IOException {
        cluster.stopJob();
        cluster.startJob();
    }
}
