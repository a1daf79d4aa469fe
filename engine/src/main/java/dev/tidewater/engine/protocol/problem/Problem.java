package dev.tidewater.engine.protocol.problem;

import dev.tidewater.engine.wire.Field;
import java.util.Optional;

/**
 * One thing that an operator should know. Programs go by its code and its subject, since the text may be reworded.
 *
 * @param code that of a {@link ProblemCode}. It is a string because a later build may send one that this build does not know
 * @param subject the name of the thing concerned, such as a worker, a topic or a partition. The runbook says which for each code
 * @param remedy the {@code tidewater} command that the text offers, if any. It may give something up, or leave a choice to make
 * @param text what happened, to which thing, and what to do
 */
public record Problem(
        @Field(1) String code,
        @Field(2) String subject,
        @Field(3) Optional<String> remedy,
        @Field(4) String text) {
    /** The remedy of several problems. */
    public static final String ACCEPT_LOSS = "tidewater accept-loss";

    public boolean is(ProblemCode kind) {
        return code.equals(kind.code());
    }

    public Problem withRemedy(String command) {
        return new Problem(code, subject, Optional.of(command), text);
    }

    public Problem withText(String other) {
        return new Problem(code, subject, remedy, other);
    }

    /** For whoever passes it on, and can say who has it. */
    public Problem prefixed(String words) {
        return withText(words + text);
    }

    @Override
    public String toString() {
        return text;
    }
}
