package dev.tidewater.engine.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number by which an enum constant, or a record of a sealed interface, is stored and sent. A reader that meets a
 * number which it does not know fails, since no default could stand in for it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Case {
    /** Positive, never used again, and unique in the enum or under the outermost sealed interface. */
    int value();
}
