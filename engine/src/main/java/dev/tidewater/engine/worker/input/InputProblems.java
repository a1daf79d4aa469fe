package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobTopology;

/** What an operator is told about an input that cannot be read. */
final class InputProblems {
    private InputProblems() {}

    static String of(
            Result.Failed<?> failed, JobTopology.Input input, Partition partition, long offset, boolean betweenStages) {
        if (PreloadOffsets.contains(offset)) {
            return "cannot read the older rows of " + partition + " from the store: " + failed.detail();
        }
        String stage = input.stage();
        return switch (failed.fault()) {
            case TRIMMED ->
                "input was deleted before it was read: " + partition + " no longer has offset " + offset
                        + ". Nothing is skipped. To go on without it, run " + reset(stage, "earliest");
            case COMPACTED, FOREIGN ->
                failed.detail()
                        + ". Nothing is skipped. " + (betweenStages ? "Start a new job from a savepoint, or to" : "To")
                        + " go on without those records, run "
                        + reset(stage, partition.index() + "=OFFSET") + " with the offset that follows them";
            case DAMAGED ->
                failed.detail()
                        + ". Nothing is skipped. If another replica is sound, make it the leader. To go on without that batch, run "
                        + reset(stage, partition.index() + "=OFFSET") + " with the offset that follows it";
            case RECREATED -> recreated(failed.detail(), input);
            case TRUNCATED -> truncated(stage, partition);
            default -> "cannot read " + partition + " at offset " + offset + ": " + failed.detail();
        };
    }

    static String noRoom(Partition partition, long offset, int bytes) {
        return "the record at offset " + offset + " of " + partition + " takes " + bytes
                + " bytes, and this worker's room for large records is held by ranges that stand still. Get those going,"
                + " or add workers";
    }

    static String recreated(String what, JobTopology.Input input) {
        return what + ". The job's offsets mean nothing in the new topic. To go on with it, make sure that it has "
                + input.partitions() + " partitions as before, and run " + reset(input.stage(), "earliest");
    }

    static String truncated(String stage, Partition partition) {
        return partition + " has lost records that the job had read, as after an unclean leader election, and may have"
                + " others at their offsets. The log of the worker that found it says from where. To go on, run "
                + reset(stage, partition.index() + "=OFFSET");
    }

    private static String reset(String stage, String position) {
        String quoted = stage.matches("[\\w.-]+") ? stage : '"' + stage + '"';
        return "'tidewater reset-input --stage " + quoted + " --to " + position + "'";
    }
}
