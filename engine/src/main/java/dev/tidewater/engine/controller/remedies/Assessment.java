package dev.tidewater.engine.controller.remedies;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** What a handler makes of a remedy. Making one changes nothing, unless the remedy is confirmed. */
sealed interface Assessment {
    record Refused(String reason) implements Assessment {}

    /**
     * @param consequence what it gives up, in whole sentences that are true both before and after it is applied
     * @param decide makes the handler's own decisions, if it has any. It runs only if the remedy is confirmed, at once, and
     *     those decisions go into the same record of the control log as the remedy.
     */
    record Possible(String consequence, Runnable decide) implements Assessment {}

    /**
     * Assessing changes nothing, so a handler that throws only has its remedy refused. The same order would otherwise end one leader after
     * another. What {@code then} throws is passed on, since that may have decided something.
     */
    static void ask(Consumer<Consumer<Assessment>> handler, Consumer<Assessment> then) {
        List<Assessment> answers = new ArrayList<>();
        try {
            handler.accept(answer -> {
                answers.add(answer);
                then.accept(answer);
            });
        } catch (RuntimeException e) {
            if (!answers.isEmpty()) {
                throw e;
            }
            LoggerFactory.getLogger(Assessment.class).error("A remedy could not be assessed", e);
            then.accept(
                    new Refused("nothing has been changed, since a bug kept the controller from assessing this remedy: "
                            + e + ". Please report it with the controller's log"));
        }
    }
}
