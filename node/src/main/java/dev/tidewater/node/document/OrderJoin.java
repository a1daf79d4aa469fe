package dev.tidewater.node.document;

import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import java.util.Optional;

/**
 * The body of {@code POST /v1/order-join}.
 *
 * @param by "stamps" or "arrival"
 */
public record OrderJoin(String stage, String by, Optional<Boolean> confirm) implements RemedyRequest {
    public static final String PATH = "/v1/order-join";

    @Override
    public Remedy toRemedy() {
        return new Remedy.OrderJoin(stage, JoinOrder.named(by));
    }
}
