package dev.tidewater.engine.controller.remedies;

import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a handler's answer. Assessing changes nothing, so a handler that throws only has its remedy refused. The same order would otherwise
 * end one leader after another. What is thrown once there is an answer is passed on, since something may have been decided.
 */
final class PendingAssessment {
    private static final Logger LOG = LoggerFactory.getLogger(PendingAssessment.class);

    private final Consumer<Assessment> then;
    private boolean isAnswered;

    private PendingAssessment(Consumer<Assessment> then) {
        this.then = then;
    }

    static void ask(Consumer<PendingAssessment> handler, Consumer<Assessment> then) {
        PendingAssessment pending = new PendingAssessment(then);
        pending.guarding(handler).accept(pending);
    }

    void accept(Assessment answer) {
        if (!isAnswered) {
            isAnswered = true;
            then.accept(answer);
        }
    }

    /** A handler wraps in this each step that it takes after Kafka has answered. */
    <T> Consumer<T> guarding(Consumer<T> step) {
        return value -> {
            try {
                step.accept(value);
            } catch (RuntimeException e) {
                if (isAnswered) {
                    throw e;
                }
                LOG.error("A remedy could not be assessed", e);
                accept(new Assessment.Refused(
                        "nothing has been changed, since a bug kept the controller from assessing this remedy: " + e
                                + ". Please report it with the controller's log"));
            }
        };
    }
}
