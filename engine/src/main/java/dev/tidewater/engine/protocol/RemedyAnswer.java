package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;

/**
 * The controller's answer to a {@link Remedy}.
 *
 * @param text why it is refused, or else what it gives up
 */
public record RemedyAnswer(@Field(1) Kind kind, @Field(2) String text) {
    /** Only {@code APPLIED} has changed anything, and it is durable. */
    public enum Kind {
        @Case(1)
        REFUSED,
        @Case(2)
        UNCONFIRMED,
        @Case(3)
        APPLIED
    }
}
