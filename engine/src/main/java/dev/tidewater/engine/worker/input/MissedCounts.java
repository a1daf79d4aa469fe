package dev.tidewater.engine.worker.input;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.EarlierCounts;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Keeps a sound record from being rejected as misplaced. Kafka does not keep the numbers of partitions that a topic has had, and one can
 * come and go between two looks, however close those are. So only an operator can tell a record that was sent by it from a stray.
 */
public final class MissedCounts {
    private MissedCounts() {}

    /** Why a record that fits no known number must wait rather than be rejected, if it must. */
    public static Optional<Problem> objectionToRejecting(
            JobTopology layout, Partitioner partitioner, InputBatch batch, int index) {
        JobTopology.Input input = layout.inputs().get(layout.stageOf(batch.partition()));
        if (input.state().growths().isEmpty()) {
            return Optional.empty();
        }
        Partition partition = layout.locate(batch.partition());
        Records records = batch.records();
        int start = records.keyStarts()[index];
        EarlierCounts key = new EarlierCounts(
                partitioner,
                Arrays.copyOfRange(records.data(), start, start + records.keyLengths()[index]),
                input.topicPartitions());
        String fitting = input.countsInDoubt()
                .filter(count -> key.partitionAmong(count) == partition.index())
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(" or "));
        if (fitting.isEmpty()) {
            return Optional.empty();
        }
        String command = InputProblems.follow(input.stage());
        String text =
                ("blocked at offset %d of %s: that record is misplaced, unless the topic had %s partitions for a moment on its way to %d."
                                + " If it had no number that the job has missed, run '%s', which rejects such records. Otherwise add each with --partition-counts")
                        .formatted(records.offsets()[index], partition, fitting, input.topicPartitions(), command);
        return Optional.of(InputProblem.INPUT_GREW.of(input.topic(), text).withRemedy(command));
    }
}
