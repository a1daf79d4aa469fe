package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import java.util.Optional;

/**
 * The body of {@code POST /v1/order-join}.
 *
 * @param by "stamps" or "arrival", or "default" to withdraw either
 */
public record OrderJoin(String stage, String by, Optional<Boolean> confirm) implements RemedyRequest {
    public static final String PATH = "/v1/order-join";

    @Override
    public Remedy toRemedy() {
        if (by.equals(Remedy.WithdrawJoinOrder.WORD)) {
            return new Remedy.WithdrawJoinOrder(stage);
        }
        try {
            return new Remedy.OrderJoin(stage, JoinOrder.named(by));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(e.getMessage() + ". To withdraw an answer, give 'default'", e);
        }
    }
}
