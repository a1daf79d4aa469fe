package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of a flow operator's timer that {@code skip-record} has deleted. Such a timer may stand for many records, and sets
 * later timers, so the operator needs a call in which to give up one thing and carry on with the rest. A job has no need of this class.
 *
 * <p>Among several records, the operator searches for the one that fails by trying one in each call. The engine undoes the call that
 * fails, and replaces its timer with {@link #found}.
 *
 * <p>It is stored a millisecond before the original, so that no other timer of that instant comes between its steps. Its call has the
 * original's time. Savepoints keep the tag.
 *
 * @param step how many calls the search has taken, so that a call that hangs has a name of its own
 * @param isFound whether the call of this step has failed, so that its record is the one to give up
 * @param deadLetter whether what is given up goes to the dead letters
 */
public record SkippedTimer(Timer original, long step, boolean isFound, boolean deadLetter) {
    private static final String MARK = "\u0002!";

    /** A chain puts two characters before the tags of its deeper operators, and those stay in front. */
    private static final String DEPTH = "((?:\\x{10FFFF}.)?)";

    private static final Pattern ANY_TAG = Pattern.compile(DEPTH + "(.*)", Pattern.DOTALL);
    private static final Pattern OWN_TAG = Pattern.compile(DEPTH + MARK + "(\\d{1,18})(f?)(d?):(.*)", Pattern.DOTALL);

    /** A context that can be told what its call has given up. */
    public interface Carrier {
        /** @param value the record's as its stage reads it, or null for what a timer itself would have done */
        void onGivenUp(byte @Nullable [] value);
    }

    public static SkippedTimer inPlaceOf(Timer original) {
        return new SkippedTimer(original, 0, false, false);
    }

    public static Optional<SkippedTimer> of(Timer timer) {
        if (!timer.tag().contains(MARK)) {
            return Optional.empty();
        }
        return Optional.of(OWN_TAG.matcher(timer.tag()))
                .filter(Matcher::matches)
                .map(tag -> new SkippedTimer(
                        new Timer(timer.domain(), timer.atMillis() + 1, tag.group(1) + tag.group(5)),
                        Long.parseLong(tag.group(2)),
                        !tag.group(3).isEmpty(),
                        !tag.group(4).isEmpty()));
    }

    /** The timer that this one stands for, which as a rule is itself. */
    public static Timer originalOf(Timer timer) {
        return of(timer).map(SkippedTimer::original).orElse(timer);
    }

    /** See {@link Carrier#onGivenUp}. */
    public static void giveUp(byte @Nullable [] value, Context context) {
        if (context instanceof Carrier carrier) {
            carrier.onGivenUp(value);
        }
    }

    public SkippedTimer nextStep() {
        return new SkippedTimer(original, step + 1, false, deadLetter);
    }

    public SkippedTimer found() {
        return new SkippedTimer(original, step, true, deadLetter);
    }

    public SkippedTimer withDeadLetter(boolean wanted) {
        return new SkippedTimer(original, step, isFound, wanted);
    }

    public Timer toTimer() {
        String own = MARK + step + (isFound ? "f" : "") + (deadLetter ? "d" : "") + ":";
        String tag = ANY_TAG.matcher(original.tag()).replaceFirst("$1" + own + "$2");
        return new Timer(original.domain(), original.atMillis() - 1, tag);
    }
}
