package dev.tidewater.node.cli;

import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.UnavailableException;
import java.util.LinkedHashMap;
import java.util.Map;

/** How a command ends. Scripts rely on the numbers. */
enum Exit {
    DONE(0, "It worked."),
    FAILED(1, "It failed or was refused."),
    MISUSED(2, "The command line, the environment or the config file cannot be understood."),
    UNHEALTHY(3, "status --check: the job is not healthy."),
    NO_SUCH_KEY(4, "get: the job has no state for the key."),
    UNAVAILABLE(5, "No node could answer. A command may still take effect; try 'status'."),
    TIMED_OUT(6, "--wait: the plan goes on, but --timeout has passed."),
    UNCONFIRMED(7, "A remedy was described but not carried out, for want of --yes.");

    private final int code;
    private final String meaning;

    Exit(int code, String meaning) {
        this.code = code;
        this.meaning = meaning;
    }

    static Exit after(ProblemException failure) {
        return switch (failure) {
            case ExitException named -> named.exit;
            case UnavailableException _ -> UNAVAILABLE;
            default -> failure.getCause() instanceof UnavailableException ? UNAVAILABLE : FAILED;
        };
    }

    static Map<String, String> meanings() {
        Map<String, String> meanings = new LinkedHashMap<>();
        for (Exit exit : values()) {
            meanings.put(Integer.toString(exit.code), exit.meaning);
        }
        return meanings;
    }

    int code() {
        return code;
    }

    ProblemException because(String message) {
        return new ExitException(this, message);
    }

    private static final class ExitException extends ProblemException {
        private final Exit exit;

        ExitException(Exit exit, String message) {
            super(message);
            this.exit = exit;
        }
    }
}
