package dev.tidewater.engine.worker.call;

import dev.tidewater.engine.port.Coroutine;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the job's code so that it can wait in the middle. Where the JVM cannot suspend it, it is unwound instead, and must
 * be started again once the wait is over.
 */
final class Parking {
    /** Unwinds a call. A job that catches it gains nothing, because whatever the call does afterwards is ignored. */
    static final class Abandoned extends Error {
        private static final long serialVersionUID = 1L;

        private Abandoned() {
            super("the engine has abandoned this call, and will make it again if need be", null, false, false);
        }
    }

    private static final int MANY_WAITS = 100;

    private final Function<Runnable, Coroutine> coroutines;
    private final Runnable body = this::runCode;
    private Supplier<Outcome> code = () -> Outcome.DONE;
    private @Nullable Coroutine coroutine;
    private Outcome outcome = Outcome.DONE;
    private boolean parked;
    private boolean abandoned;
    private long waitCount;
    private String lastPlace = "";

    Parking(Function<Runnable, Coroutine> coroutines) {
        this.coroutines = coroutines;
    }

    Outcome start(Supplier<Outcome> newCode) {
        code = newCode;
        abandoned = false;
        waitCount = 0;
        coroutine = coroutines.apply(body);
        return resume();
    }

    Outcome resume() {
        parked = false;
        Objects.requireNonNull(coroutine).run();
        return outcome;
    }

    boolean isParked() {
        return parked;
    }

    /** Where the job's code has lately waited, if it has done so very often. */
    Optional<String> placeOfManyWaits() {
        return waitCount >= MANY_WAITS ? Optional.of(lastPlace) : Optional.empty();
    }

    boolean isAbandoned() {
        return abandoned;
    }

    /** Unwinds it if it is parked, so that the job's {@code finally} blocks run. */
    void abandon() {
        if (parked) {
            abandoned = true;
            resume();
        }
    }

    /** Called from within the code. Returns when the call is resumed. */
    void await(Outcome.Waits waits) {
        if (++waitCount % MANY_WAITS == 0) {
            lastPlace = JobFrames.of(List.of(new Throwable().getStackTrace())).stream()
                    .findFirst()
                    .orElse("?");
        }
        if (!abandoned) {
            outcome = waits;
            parked = true;
            if (!Objects.requireNonNull(coroutine).suspend()) {
                parked = false;
                abandoned = true;
            }
        }
        throwIfAbandoned();
    }

    /** Called from within the code. See {@link Coroutine#isCheaperToRepeat}. */
    boolean isCheaperToRepeat() {
        return !abandoned && waitCount == 0 && Objects.requireNonNull(coroutine).isCheaperToRepeat();
    }

    /** Called from within the code. Unwinds it, which is far cheaper than to park a call that will not be resumed. */
    void giveUp(Outcome.Waits waits) {
        if (!abandoned) {
            outcome = waits;
            abandoned = true;
        }
        throwIfAbandoned();
    }

    /** What a call reads and writes has no locks, so another thread would be given wrong values, or lose its writes. */
    void requireItsThread() {
        if (coroutine != null && !coroutine.isItsThread()) {
            throw new IllegalStateException("a context and its state may be used only on the thread that called the"
                    + " job, and so not in a parallel stream, a future or a service's handler");
        }
    }

    void throwIfAbandoned() {
        if (abandoned) {
            throw new Abandoned();
        }
    }

    private void runCode() {
        Outcome ending = code.get();
        if (!abandoned) {
            outcome = ending;
        }
    }
}
