package dev.tidewater.engine.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Gives a list that can be very long a second, denser encoding. A value of the class {@link #as} is written as its own bytes under
 * another field's number, and is read as that class again. So only whoever first makes such a list asks whether the job has the feature.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Packed {
    int field();

    Class<? extends Form> as();

    /** A list that has a public constructor from these bytes. */
    interface Form {
        byte[] bytes();
    }
}
