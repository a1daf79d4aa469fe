package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;

/**
 * Why a publisher will send nothing more to a partition unless an operator decides what becomes of its next records.
 *
 * @param firstSequence that of the first record in doubt, which is the next to be published
 * @param records how many are in doubt. Those after them are known not to have been written
 * @param end the partition has none of them before this
 * @param detail what was seen, as a clause
 */
public record OutputDoubt(
        @Field(1) Partition partition,
        @Field(2) Kind kind,
        @Field(3) long producerId,
        @Field(4) long firstSequence,
        @Field(5) long records,
        @Field(6) Position end,
        @Field(7) String detail) {
    /** What has happened. */
    public enum Kind {
        /** The broker has forgotten the producer, and the records that would tell are gone. */
        @Case(1)
        EVIDENCE_GONE,
        /** The partition has lost records that it had acknowledged, as after an unclean election. */
        @Case(2)
        TAIL_LOST,
        /** The topic refuses the next record for its size or its contents. */
        @Case(3)
        RECORD_REFUSED,
        /** The broker refuses the next sequence, by producer state that a search cannot go by. */
        @Case(40)
        OUT_OF_SEQUENCE
    }

    /** Whether the broker expects a sequence that will never come, so that publishing can go on only under another id. */
    public boolean needsNewProducerId() {
        return kind != Kind.EVIDENCE_GONE;
    }

    /** Whether the log is only shorter than the term's floors. The leader then logs a lower floor by itself, which risks no record. */
    public boolean needsOnlyAFloor() {
        return kind == Kind.EVIDENCE_GONE && records == 0;
    }

    /** Whether nothing is left to choose once an operator has accepted the loss. */
    public boolean needsOnlyAcceptance() {
        return kind == Kind.TAIL_LOST && records == 0;
    }

    /** The cause and the way out, to follow the name of whoever is blocked. */
    public Problem problem() {
        String remedy = "tidewater resume-output --topic " + partition.topic();
        String command = "'" + remedy + "'";
        String unknown =
                "whether " + records + (records == 1 ? " record was" : " records were") + " written is unknown";
        String cause = "cannot publish to " + partition + ": " + detail;
        if (needsOnlyAFloor()) {
            return OutputProblem.OUTPUT_RESUMING.of(partition, cause + ". It goes on by itself, after a failover");
        }
        if (needsOnlyAcceptance()) {
            String ways = ". To go on without them, run 'tidewater accept-loss', or " + command + " with --resend";
            return OutputProblem.OUTPUT_IN_DOUBT.of(partition, cause + ways).withRemedy(remedy);
        }
        String text = cause
                + switch (kind) {
                    case EVIDENCE_GONE -> ", so " + unknown + ". Run " + command + " with --resend or --skip";
                    case TAIL_LOST, OUT_OF_SEQUENCE ->
                        (records == 0 ? "" : ", and " + unknown) + ". Run " + command + " with --resend or --skip";
                    case RECORD_REFUSED ->
                        ". Change the topic's settings to accept the record, or else run " + command + " with --skip";
                };
        OutputProblem code =
                kind == Kind.RECORD_REFUSED ? OutputProblem.OUTPUT_RECORD_REFUSED : OutputProblem.OUTPUT_IN_DOUBT;
        return code.of(partition, text).withRemedy(remedy);
    }
}
