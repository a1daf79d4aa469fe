package dev.tidewater.engine.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number by which a record's component is stored and sent. The component's name and position can change. Its number
 * and meaning cannot, and the number of a removed component is never used again.
 *
 * <p>A reader skips a field that it does not know. When a field that it knows is absent, an {@code Optional} or a
 * {@code List} is empty, an {@link #optional} field has its default, and any other field is an error. So a field that is
 * added to an existing record must be one of the first three, or older bytes could no longer be read.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Field {
    /** Positive, and unique in its record. Numbers up to 15 take one byte. */
    int value();

    /**
     * Whether the field may be absent, in which case it is 0, false, "" or no bytes. That suits a counter or a flag. Where
     * the default could be taken for a real value, as with an offset or an id, use an {@code Optional} instead.
     */
    boolean optional() default false;
}
