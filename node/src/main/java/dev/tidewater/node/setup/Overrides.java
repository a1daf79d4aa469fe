package dev.tidewater.node.setup;

import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.node.problem.ProblemException;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Applies {@code --set name=value}. The names are those of {@link Settings} in kebab-case, so a new one needs no code here. */
public final class Overrides {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,18})([A-Za-z]*)");
    private static final Map<String, Long> NANOS =
            Map.of("us", 1_000L, "ms", 1_000_000L, "s", 1_000_000_000L, "m", 60_000_000_000L, "h", 3_600_000_000_000L);
    private static final Map<String, Long> BYTES =
            Map.of("", 1L, "B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30);
    private static final Set<String> MAY_BE_ZERO =
            Set.of("commit-interval", "transfer-bytes-per-second", "slow-workers-percent");
    private static final Set<String> PIECES = Set.of("transfer-chunk-bytes", "block-bytes");
    private static final int MAX_PIECE_BYTES = 4 << 20;

    /** The objective is for the longest wait. At short intervals the p99 is about three of them, which this puts at half of it. */
    private static final int INTERVALS_PER_OBJECTIVE = 6;

    /** Shorter ones only cost more. */
    private static final long SHORTEST_INTERVAL_NANOS = 2_000_000;

    private Overrides() {}

    /** Of two assignments to one name, the later wins. */
    public static Settings apply(Settings base, List<String> assignments) {
        try {
            Map<String, Class<?>> types = new LinkedHashMap<>();
            Map<String, Object> values = new LinkedHashMap<>();
            for (RecordComponent component : Settings.class.getRecordComponents()) {
                String name = component.getName().replaceAll("(?=[A-Z])", "-").toLowerCase(Locale.ROOT);
                types.put(name, component.getType());
                values.put(name, component.getAccessor().invoke(base));
            }
            for (String assignment : assignments) {
                String[] sides = assignment.split("=", 2);
                Class<?> type = types.get(sides[0]);
                if (type == null || sides.length < 2) {
                    throw new ProblemException("--set " + assignment + ": write NAME=VALUE, with one of the names "
                            + String.join(", ", types.keySet()));
                }
                values.put(sides[0], parse(sides[0], sides[1], type));
            }
            if (assignments.stream().noneMatch(assignment -> assignment.startsWith("commit-interval="))) {
                Duration objective = (Duration) Objects.requireNonNull(values.get("latency-objective"));
                values.put("commit-interval", intervalFor(objective, base.commitInterval()));
            }
            return Settings.class
                    .getConstructor(types.values().toArray(Class<?>[]::new))
                    .newInstance(values.values().toArray());
        } catch (ReflectiveOperationException e) {
            throw new ProblemException("the settings " + assignments + " do not work: " + e.getCause(), e);
        }
    }

    private static Duration intervalFor(Duration objective, Duration longest) {
        long nanos = Math.max(objective.toNanos() / INTERVALS_PER_OBJECTIVE, SHORTEST_INTERVAL_NANOS);
        return Duration.ofNanos(Math.min(nanos, longest.toNanos()));
    }

    /** Empty unless it is like {@code 20ms} or {@code 10m}, and under 292 years. */
    public static Optional<Duration> duration(String text) {
        return inUnits(text, NANOS).map(Duration::ofNanos);
    }

    /** Empty unless it is like {@code 4096} or {@code 512MiB}. */
    public static Optional<Long> bytes(String text) {
        return inUnits(text, BYTES);
    }

    private static Optional<Long> inUnits(String text, Map<String, Long> units) {
        Matcher parts = QUANTITY.matcher(text);
        Long unit = parts.matches() ? units.get(parts.group(2)) : null;
        return unit == null || Long.parseLong(parts.group(1)) > Long.MAX_VALUE / unit
                ? Optional.empty()
                : Optional.of(Long.parseLong(parts.group(1)) * unit);
    }

    private static Object parse(String name, String text, Class<?> type) {
        try {
            if (type == Duration.class) {
                return Duration.ofNanos(quantity(name, text, NANOS, "a duration such as 10ms or 2s"));
            }
            if (name.endsWith("-percent")) {
                long percent = quantity(name, text, Map.of("", 1L), "a whole number from 0 to 100");
                if (percent > 100) {
                    throw new ProblemException("--set " + name + "=" + text + ": give 100 at most");
                }
                return (int) percent;
            }
            long number = quantity(name, text, BYTES, "a size such as 4096 or 512MiB");
            if (name.equals("commit-bytes") && number > Settings.MAX_COMMIT_BYTES) {
                throw new ProblemException(
                        "--set " + name + "=" + text + ": the journal could refuse such a commit; give "
                                + (Settings.MAX_COMMIT_BYTES >> 20) + "MiB at most");
            }
            if (PIECES.contains(name) && number > MAX_PIECE_BYTES) {
                throw new ProblemException("--set " + name + "=" + text
                        + ": that is too large, since a worker holds many such pieces in memory; give "
                        + (MAX_PIECE_BYTES >> 20) + "MiB at most");
            }
            if (type == int.class) {
                return Math.toIntExact(number);
            }
            return number;
        } catch (ArithmeticException e) {
            throw new ProblemException("--set " + name + "=" + text + ": that is too large", e);
        }
    }

    private static long quantity(String name, String text, Map<String, Long> units, String expected) {
        Matcher parts = QUANTITY.matcher(text);
        Long unit = parts.matches() ? units.get(parts.group(2)) : null;
        if (unit == null) {
            throw new ProblemException("--set " + name + "=" + text + ": give " + expected);
        }
        long value = Math.multiplyExact(Long.parseLong(parts.group(1)), unit);
        if (value == 0 && !MAY_BE_ZERO.contains(name)) {
            throw new ProblemException("--set " + name + "=" + text + ": it must be above zero");
        }
        return value;
    }
}
