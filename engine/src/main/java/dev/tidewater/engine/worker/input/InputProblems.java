package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;

/** What an operator is told about an input that cannot be read. */
final class InputProblems {
    private InputProblems() {}

    static Problem of(
            Result.Failed<?> failed, JobTopology.Input input, Partition partition, long offset, boolean betweenStages) {
        if (PreloadOffsets.contains(offset)) {
            return InputProblem.INPUT_UNAVAILABLE.of(
                    partition, "cannot read the older rows of " + partition + " from the store: " + failed.detail());
        }
        String stage = input.stage();
        String toStart = reset(stage, "earliest");
        String toOffset = reset(stage, partition.index() + "=OFFSET");
        return switch (failed.fault()) {
            case TRIMMED ->
                InputProblem.INPUT_TRIMMED
                        .of(
                                partition,
                                "input was deleted before it was read: " + partition + " no longer has offset " + offset
                                        + ". Nothing is skipped. To go on without it, run '" + toStart + "'")
                        .withRemedy(toStart);
            case COMPACTED, FOREIGN ->
                InputProblem.INPUT_GAP
                        .of(
                                partition,
                                failed.detail()
                                        + ". Nothing is skipped. "
                                        + (betweenStages ? "Start a new job from a savepoint, or to" : "To")
                                        + " go on without those records, run '" + toOffset
                                        + "' with the offset that follows them")
                        .withRemedy(toOffset);
            case DAMAGED ->
                InputProblem.INPUT_DAMAGED
                        .of(
                                partition,
                                failed.detail()
                                        + ". Nothing is skipped. If another replica is sound, make it the leader. To go on without that batch, run '"
                                        + toOffset + "' with the offset that follows it")
                        .withRemedy(toOffset);
            case RECREATED -> recreated(failed.detail(), input);
            case TRUNCATED -> truncated(stage, partition);
            default ->
                InputProblem.INPUT_UNAVAILABLE.of(
                        partition, "cannot read " + partition + " at offset " + offset + ": " + failed.detail());
        };
    }

    static Problem noRoom(Partition partition, long offset, int bytes) {
        return InputProblem.LARGE_RECORD_WAITING.of(
                partition,
                (PreloadOffsets.contains(offset) ? "an older row" : "the record at offset " + offset) + " of "
                        + partition + " takes " + bytes
                        + " bytes, and this worker's room for large records is held by ranges that stand still. Get those going,"
                        + " or add workers");
    }

    static Problem recreated(String what, JobTopology.Input input) {
        String command = reset(input.stage(), "earliest");
        String text =
                what + ". The job's offsets mean nothing in the new topic. To go on with it, make sure that it has "
                        + input.topicPartitions() + " partitions as before, and run '" + command + "'";
        return InputProblem.INPUT_RECREATED.of(input.topic(), text).withRemedy(command);
    }

    static Problem truncated(String stage, Partition partition) {
        String command = reset(stage, partition.index() + "=OFFSET");
        String text =
                partition + " has lost records that the job had read, as after an unclean leader election, and may have"
                        + " others at their offsets. The log of the worker that found it says from where. To go on, run '"
                        + command + "'";
        return InputProblem.INPUT_TRUNCATED.of(partition, text).withRemedy(command);
    }

    static String follow(String stage) {
        return "tidewater follow-input --stage " + CallSite.quoted(stage);
    }

    static String reset(String stage, String position) {
        String quoted = stage.matches("[\\w.-]+") ? stage : '"' + stage + '"';
        return "tidewater reset-input --stage " + quoted + " --to " + position;
    }
}
