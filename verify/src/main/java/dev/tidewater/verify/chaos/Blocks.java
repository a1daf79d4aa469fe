package dev.tidewater.verify.chaos;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.tidewater.verify.chaos.clients.Follower;
import dev.tidewater.verify.chaos.clients.Numbering;
import dev.tidewater.verify.chaos.clients.Repeats;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Status;
import dev.tidewater.verify.chaos.cluster.Cluster;
import dev.tidewater.verify.chaos.cluster.Operation;
import dev.tidewater.verify.chaos.cluster.OutputLosses;
import dev.tidewater.verify.chaos.record.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Operations after which the job cannot go on without a wrong answer. It must block, say why, and stay blocked until a remedy
 * is confirmed. What the remedy says that it gives up goes in the record, and the checks excuse that and nothing else.
 */
record Blocks(Operator operator) {
    private static final Duration A_WHILE = Duration.ofSeconds(3);
    private static final Pattern SKIPPED =
            Pattern.compile("(\\w+)-(\\d+): offsets (\\d+) to (\\d+) are never processed");
    private static final Pattern RESENT = Pattern.compile("may duplicate up to (\\d+) records? of ([\\w.-]+),");

    private static final Pattern FORGOTTEN =
            Pattern.compile("the broker has forgotten producer (\\d+), and records after offset (\\d+)(, or where)?");

    /** Says whether the job runs after each. */
    boolean run() throws IOException {
        return sendAndCatchUp()
                && operator.drill(Operation.RECREATED_INPUT, this::recreatedInput)
                && operator.drill(Operation.OVERTRIMMED_INPUT, this::overtrimmedInput)
                && operator.drill(Operation.POISON_RECORD, this::poisonRecord)
                && operator.drill(Operation.FORGOTTEN_OUTPUT, this::forgottenOutput)
                && operator.drill(Operation.COMPACTED_AND_FORGOTTEN, this::compactedAndForgotten)
                && operator.drill(Operation.UNCLEAN_ELECTION, new UncleanElection(operator, this)::run);
    }

    /** The new topics grow past the job's offsets while it is down, so that the offsets alone show nothing. */
    private boolean recreatedInput() throws IOException {
        Workload workload = operator.workload();
        int partitions = operator.setting().options().partitions;
        Map<TopicPartition, Long> oldEnds = operator.readToTheEnd(workload.inputs());
        List<Long> done = workload.headway().done();
        operator.cluster().killJob();
        workload.follower().followNew(List.copyOf(oldEnds.keySet()), () -> {
            operator.kafka().delete(workload.inputs());
            operator.kafka().create(workload.inputs(), partitions, Map.of());
            operator.setting().numbering().inputsWereRecreated();
        });
        while (workload.follower().shortOf(oldEnds).isPresent()) {
            operator.send(A_WHILE);
        }
        operator.cluster().startJob();
        return resetInputs("a re-created input", "input-recreated", done);
    }

    private boolean overtrimmedInput() throws IOException {
        if (!sendAndCatchUp()) {
            return false;
        }
        List<String> inputs = operator.workload().inputs();
        Numbering numbering = operator.setting().numbering();
        List<Long> done = operator.workload().headway().done();
        operator.cluster().killJob();
        numbering.doom(operator.readToTheEnd(inputs));
        operator.send(Duration.ofSeconds(1));
        operator.kafka().deleteBelow(operator.readToTheEnd(inputs));
        numbering.doom(Map.of());
        operator.send(Duration.ofSeconds(1));
        operator.cluster().startJob();
        return resetInputs("a trimmed input", "input-trimmed", done);
    }

    /** So that the checker knows just where the job is. */
    private boolean sendAndCatchUp() {
        operator.send(A_WHILE);
        return operator.recovery().test("before an operation");
    }

    private boolean resetInputs(String cause, String code, List<Long> doneBefore) throws IOException {
        for (String input : operator.workload().inputs()) {
            if (!operator.awaitUnhealthy(cause + ", " + input, code, input, "reset-input")) {
                return false;
            }
        }
        List<List<String>> remedies = operator.advice("reset-input");
        remedies.forEach(operator::askAbout);
        operator.send(A_WHILE);
        List<Long> done = operator.workload().headway().done();
        operator.require("no result comes from " + cause, done.equals(doneBefore), doneBefore + " became " + done);
        for (List<String> remedy : remedies) {
            Optional<String> said = operator.confirm(remedy);
            if (said.isEmpty()) {
                return false;
            }
            SKIPPED.matcher(said.get()).results().forEach(this::recordSkipped);
        }
        // At once, so that the remedy has to come from the control log.
        operator.restartFromNothing();
        return true;
    }

    private void recordSkipped(MatchResult said) {
        TopicPartition input = new TopicPartition(said.group(1), Integer.parseInt(said.group(2)));
        operator.setting()
                .recorder()
                .add(
                        operator.workload().filingOf(input),
                        new Entry.GivenUp(Long.parseLong(said.group(3)), Long.parseLong(said.group(4)) + 1));
    }

    /** The oracle takes the poison for a bad record, so it must end among the dead letters, and nothing else may. */
    private boolean poisonRecord() throws IOException {
        operator.send(A_WHILE);
        ((ShopWorkload) operator.workload()).sendPoison();
        operator.send(A_WHILE);
        if (!operator.awaitUnhealthy("a poison record", "record-blocked", "the order is poison", "skip-record")) {
            return false;
        }
        List<List<String>> remedies = operator.advice("skip-record");
        if (!operator.require("the status names one record to skip", remedies.size() == 1, remedies)) {
            return false;
        }
        List<String> remedy = Operator.with(remedies.getFirst(), "--dead-letter");
        if (!operator.askAbout(remedy)) {
            return false;
        }
        operator.restartFromNothing();
        if (!operator.awaitUnhealthy("the poison record after a restart", "record-blocked", "the order is poison")
                || operator.confirm(remedy).isEmpty()) {
            return false;
        }
        operator.restartFromNothing();
        return true;
    }

    /** The job dies under load, its outputs are purged, and no copy of them is left that remembers a producer. */
    private boolean forgottenOutput() throws IOException {
        return loseEveryTrace(() -> {
            Map<TopicPartition, Long> ends =
                    operator.readToTheEnd(operator.workload().outputs());
            operator.kafka().deleteBelow(ends);
            operator.operations().replaceEveryCopy(ends.keySet());
        });
    }

    private boolean compactedAndForgotten() throws IOException {
        return loseEveryTrace(operator.operations().outputLosses()::forgetAndCompact);
    }

    private boolean loseEveryTrace(Runnable loss) throws IOException {
        Workload workload = operator.workload();
        OutputLosses losses = operator.operations().outputLosses();
        workload.flush();
        try (var _ = new Routine("sender", workload::sendDue)) {
            Routine.sleep(A_WHILE.toMillis());
            losses.killTheJob();
        }
        workload.flush();
        Routine.sleep(A_WHILE.toMillis());
        workload.follower()
                .divert(new Repeats(losses.tailsOfOutputs(), operator.setting().recorder()));
        loss.run();
        operator.cluster().startJob();
        boolean freed = operator.awaitUnhealthy("an output that cannot be known", "output-in-doubt", "resume-output")
                && resumeOutputs()
                && operator.recovery().test("once its outputs are resumed");
        operator.readToTheEnd(workload.outputs());
        workload.follower().divert(_ -> false);
        return freed;
    }

    /**
     * A storm can do the same by chance, when a broker restarts after a purge. The block is then right, so the operator resends,
     * but only once Kafka itself confirms that it has neither the producer nor the records. Any other block stays, and fails the run.
     */
    boolean recoverFromStorm(BooleanSupplier recovery) {
        List<ConsumerRecord<String, String>> lost =
                operator.operations().outputLosses().takeLostTails();
        if (lost.isEmpty()) {
            return recovery.getAsBoolean();
        }
        Follower follower = operator.workload().follower();
        Repeats repeats = new Repeats(lost, operator.setting().recorder());
        try (var _ = Routine.every(1000, "operator", () -> resendWhatKafkaHasForgotten(repeats))) {
            return recovery.getAsBoolean();
        } finally {
            operator.readToTheEnd(operator.workload().outputs());
            follower.divert(_ -> false);
        }
    }

    /** A resend ends every block of its partition, so each of them must be right. */
    private void resendWhatKafkaHasForgotten(Repeats repeats) {
        Map<TopicPartition, List<String>> causes = operator.setting().api().status().stream()
                .flatMap(status -> status.codedProblems().stream())
                .filter(problem -> problem.code().matches("output-in-doubt|output-record-refused"))
                .collect(groupingBy(Blocks::partitionOf, mapping(Blocks::evidenceOf, toList())));
        causes.forEach((partition, itsCauses) -> {
            if (itsCauses.stream().allMatch(cause -> isConfirmedByKafka(partition, cause))) {
                operator.setting().recorder().note("the operator resends to " + partition);
                operator.workload().follower().divert(repeats);
                String index = Integer.toString(partition.partition());
                resend(List.of("resume-output", "--topic", partition.topic(), "--partition", index, "--resend"));
            }
        });
    }

    private static TopicPartition partitionOf(Status.Problem block) {
        String name = block.subject();
        int dash = name.lastIndexOf('-');
        return new TopicPartition(name.substring(0, dash), Integer.parseInt(name.substring(dash + 1)));
    }

    /** What the job tells a person that it has seen, which is itself under test. */
    private static String evidenceOf(Status.Problem block) {
        return block.text().replaceFirst(".*?" + Pattern.quote(block.subject() + ": "), "");
    }

    private boolean isConfirmedByKafka(TopicPartition partition, String cause) {
        return isConfirmed(
                cause,
                producer -> operator.kafka().remembers(partition, producer),
                producer -> operator.cluster().endOfLastBatch(partition, producer),
                offset -> operator.kafka().hasGapFrom(partition, offset));
    }

    /**
     * A log that starts just at the offset no longer shows where a new leader began. Whatever offset the job names, nothing is in
     * doubt before a batch of that producer which Kafka still has.
     */
    static boolean isConfirmed(
            String cause, LongPredicate remembers, LongUnaryOperator endOfLastBatch, LongPredicate hasGapFrom) {
        Matcher said = FORGOTTEN.matcher(cause);
        if (!said.lookingAt()) {
            return false;
        }
        long from = Math.max(0, Long.parseLong(said.group(2)) - (said.group(3) == null ? 0 : 1));
        long producer = Long.parseLong(said.group(1));
        return !remembers.test(producer) && hasGapFrom.test(Math.max(from, endOfLastBatch.applyAsLong(producer)));
    }

    /** Each of the dead workers' terms may be blocked on each output, and they need not all show at once. */
    private boolean resumeOutputs() {
        if (!operator.askAbout(toResend().getFirst())) {
            return false;
        }
        return operator.await("every output is resumed", () -> {
            resendAsAdvised();
            return operator.setting().api().status().map(Status::unrest).orElse(Optional.of("no node gives a status"));
        });
    }

    void resendAsAdvised() {
        toResend().forEach(this::resend);
    }

    private List<List<String>> toResend() {
        return operator.advice("resume-output").stream()
                .map(remedy -> Operator.with(remedy, "--resend"))
                .toList();
    }

    /** It may be refused, if the status was from before the last remedy took effect. */
    private void resend(List<String> remedy) {
        Cluster.Reply reply = operator.cluster().command(Operator.with(remedy, "--yes"));
        RESENT.matcher(reply.code() == 0 ? reply.text() : "")
                .results()
                .forEach(said -> operator.setting()
                        .recorder()
                        .add(new Entry.MayRepeat(said.group(2), Long.parseLong(said.group(1)))));
    }
}
