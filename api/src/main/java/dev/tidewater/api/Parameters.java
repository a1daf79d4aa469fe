package dev.tidewater.api;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a job was given with {@code --param NAME=VALUE}. Read them all while building the job: one that nobody has asked
 * for by then is taken for a misspelling, and refused. Each method throws {@link IllegalArgumentException} if a value is
 * malformed, or if it is missing and has no default.
 */
public final class Parameters {
    private static final Pattern DURATION = Pattern.compile("([0-9]+)(ms|s|m|h|d)");
    private static final Map<String, ChronoUnit> UNITS = Map.of(
            "ms", ChronoUnit.MILLIS,
            "s", ChronoUnit.SECONDS,
            "m", ChronoUnit.MINUTES,
            "h", ChronoUnit.HOURS,
            "d", ChronoUnit.DAYS);

    private final Map<String, String> values;
    private final Set<String> asked = new TreeSet<>();

    private Parameters(Map<String, String> values) {
        this.values = new TreeMap<>(values);
    }

    public static Parameters none() {
        return of(Map.of());
    }

    public static Parameters of(Map<String, String> values) {
        return new Parameters(values);
    }

    public String text(String name) {
        return parsed(name, "text", Function.identity());
    }

    public String text(String name, String absent) {
        return isGiven(name) ? text(name) : absent;
    }

    public long integer(String name) {
        return parsed(name, "a whole number", Long::valueOf);
    }

    public long integer(String name, long absent) {
        return isGiven(name) ? integer(name) : absent;
    }

    public double decimal(String name) {
        return parsed(name, "a number", Double::valueOf);
    }

    public double decimal(String name, double absent) {
        return isGiven(name) ? decimal(name) : absent;
    }

    /** Written as {@code 250ms}, {@code 30s}, {@code 5m}, {@code 2h} or {@code 7d}. */
    public Duration duration(String name) {
        return parsed(name, "a duration such as 250ms, 30s, 5m, 2h or 7d", Parameters::toDuration);
    }

    public Duration duration(String name, Duration absent) {
        return isGiven(name) ? duration(name) : absent;
    }

    public boolean flag(String name, boolean absent) {
        return isGiven(name) ? parsed(name, "true or false", Parameters::toFlag) : absent;
    }

    public boolean isGiven(String name) {
        asked.add(name);
        return values.containsKey(name);
    }

    /**
     * Reads a type of your own.
     *
     * @param expected finishes the sentence "it must be ..."
     * @param parser throws any runtime exception to refuse the text
     */
    public <T> T parsed(String name, String expected, Function<String, T> parser) {
        asked.add(name);
        String text = values.get(name);
        if (text == null) {
            throw new IllegalArgumentException(
                    "the parameter '" + name + "' is missing; give " + expected + " with --param " + name + "=...");
        }
        try {
            return parser.apply(text);
        } catch (RuntimeException e) {
            throw new IllegalArgumentException(
                    "the parameter '" + name + "' is '" + text + "', but must be " + expected, e);
        }
    }

    void refuseUnasked() {
        for (String name : values.keySet()) {
            if (!asked.contains(name)) {
                throw new IllegalArgumentException("the job has no parameter '" + name + "'; it takes "
                        + (asked.isEmpty() ? "none" : String.join(", ", asked)));
            }
        }
    }

    private static Duration toDuration(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(text);
        }
        return Duration.of(Long.parseLong(matcher.group(1)), UNITS.get(matcher.group(2)));
    }

    private static boolean toFlag(String text) {
        return switch (text) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException(text);
        };
    }
}
