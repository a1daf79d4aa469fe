package dev.tidewater.api.flow;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.EngineTimers;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a job's author called an operator. All that the operator stores is named after it. */
record Name(String text) {
    static final String TAG_START = EngineTimers.OPERATOR_TAG_START;

    private static final Pattern ALLOWED = Pattern.compile("[A-Za-z0-9_-]{1,100}");

    Name {
        if (!ALLOWED.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' cannot name an operator; use up to 100 letters, digits, '-' and '_'");
        }
    }

    static boolean isOperators(Timer timer) {
        return timer.tag().startsWith(TAG_START);
    }

    String state(String part) {
        return text + "." + part;
    }

    String tag(String part) {
        return TAG_START + text + "." + part;
    }

    <I> I requireId(@Nullable I id) {
        if (id == null) {
            throw new BadRecordException("it has no id for operator " + text);
        }
        return id;
    }

    @Override
    public String toString() {
        return text;
    }
}
