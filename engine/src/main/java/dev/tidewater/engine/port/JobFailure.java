package dev.tidewater.engine.port;

import dev.tidewater.api.flow.SharedRecordError;
import java.util.Optional;

/** Whatever a job's code throws is a failure of that piece of work and not of the node, unless the heap is exhausted. */
public final class JobFailure {
    private static final int MAX_CHARS = 4000;
    private static final int MAX_CAUSES = 32;

    private JobFailure() {}

    /**
     * To be called in every {@code catch (Throwable)} around a job's code. Returns what was thrown, or a stand-in if it
     * cannot be logged and shown, since its message is the job's code too.
     *
     * @throws OutOfMemoryError if that is what it is, because the work that meets it need not be the work that is to blame
     */
    public static Throwable of(Throwable thrown) {
        passOnIfFatal(thrown);
        try {
            Throwable cause = thrown;
            for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++) {
                var _ = cause.getMessage();
                cause = cause.getCause();
            }
            String text = thrown.toString();
            return text.length() <= MAX_CHARS ? thrown : standIn(thrown, text.substring(0, MAX_CHARS) + "...");
        } catch (Throwable unprintable) {
            passOnIfFatal(unprintable);
            return new IllegalStateException(thrown.getClass().getName() + ", which cannot say what it is about");
        }
    }

    /**
     * Whether the JVM itself has failed, or a flow has refused to go on, even if a future or a service has wrapped that. It says
     * nothing of the event that met it.
     *
     * @param failure as {@link #of} has returned it
     */
    public static boolean isNoFaultOfTheEvent(Throwable failure) {
        return findOthersFault(failure).isPresent();
    }

    private static Optional<Throwable> findOthersFault(Throwable failure) {
        Throwable cause = failure;
        for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++) {
            if (cause instanceof SharedRecordError
                    || (cause instanceof VirtualMachineError && !(cause instanceof StackOverflowError))) {
                return Optional.of(cause);
            }
            cause = cause.getCause();
        }
        return Optional.empty();
    }

    /** For where nothing is said of the failure. */
    public static void passOnIfFatal(Throwable thrown) {
        if (thrown instanceof OutOfMemoryError exhausted) {
            throw exhausted;
        }
    }

    /** It keeps a cause that says that the event is not to blame. */
    private static Throwable standIn(Throwable thrown, String text) {
        Throwable standIn =
                new IllegalStateException(text, findOthersFault(thrown).orElse(null));
        standIn.setStackTrace(thrown.getStackTrace());
        return standIn;
    }
}
