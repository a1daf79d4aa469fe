package dev.tidewater.engine.worker.join;

import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.time.SourceTime;
import java.time.Instant;

/** Ends the call of an event whose row only an operator can choose. It blocks the range, and never makes a dead letter. */
public final class JoinOrderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public JoinOrderException(String question) {
        super(question);
    }

    static JoinOrderException rowIsGone(String stage, long stampMillis) {
        return new JoinOrderException(
                ("blocked at an event that is stamped %s, and reached Kafka over %d minutes after a later change of its row. The join"
                                + " no longer has the row of that time. To give such events the row that they found when they arrived: %s")
                        .formatted(
                                Instant.ofEpochMilli(stampMillis),
                                SourceTime.LONGEST_DELIVERY.toMinutes(),
                                new Remedy.OrderJoin(stage, JoinOrder.ARRIVAL).command()));
    }

    static JoinOrderException rowMayBeGone(String stage, long stampMillis) {
        return new JoinOrderException(
                ("blocked at an event that is stamped %s and finds no row. It reached Kafka over %d minutes after a later deletion, which may have"
                                + " been of its row. The join keeps nothing of deleted keys, so it cannot tell. To give such events the row that they found when"
                                + " they arrived, or none: %s")
                        .formatted(
                                Instant.ofEpochMilli(stampMillis),
                                SourceTime.LONGEST_DELIVERY.toMinutes(),
                                new Remedy.OrderJoin(stage, JoinOrder.ARRIVAL).command()));
    }

    static JoinOrderException disputed(String stage, long stampMillis) {
        return new JoinOrderException(
                ("blocked at an event that is stamped %s, since the join would give it one row by Kafka's timestamps, and another by the order of"
                                + " arrival. If senders' timestamps are right, and records were only delivered late: %s. If timestamps are not the times of"
                                + " sending, or a sender's clock is wrong: %s")
                        .formatted(
                                Instant.ofEpochMilli(stampMillis),
                                new Remedy.OrderJoin(stage, JoinOrder.STAMPS).command(),
                                new Remedy.OrderJoin(stage, JoinOrder.ARRIVAL).command()));
    }

    public Problem problemAt(CallSite site) {
        return TimeProblem.JOIN_ORDER.of(site.partition(), String.valueOf(getMessage()));
    }
}
