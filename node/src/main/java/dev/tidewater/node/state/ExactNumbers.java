package dev.tidewater.node.state;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Compares the numbers that an import was given with those that its codec has made of them. */
final class ExactNumbers {
    private static final Pattern TIME = Pattern.compile("[-+]?\\d{4,}-\\d\\d-\\d\\d(T.*)?");

    private ExactNumbers() {}

    /** Throws {@link IllegalArgumentException} if a number of one {@link JsonTree} is another in the other. Sets may be in any order. */
    static void requireSame(@Nullable Object given, @Nullable Object stored) {
        if (Objects.equals(given, stored)) {
            return;
        }
        Map<String, List<Object>> storedAt = scalarsOf(stored);
        scalarsOf(given).forEach((path, scalars) -> requireSame(path, scalars, storedAt.getOrDefault(path, List.of())));
    }

    private static void requireSame(String path, List<Object> given, List<Object> stored) {
        List<BigDecimal> before = numbersAmong(given);
        List<BigDecimal> after = numbersAmong(stored);
        String where = path.isEmpty() ? "" : " in " + path;
        if (before.size() == after.size()) {
            for (int i = 0; i < before.size(); i++) {
                if (!isSame(before.get(i), after.get(i))) {
                    throw changed(before.get(i) + where, after.get(i));
                }
            }
        } else if (before.size() > after.size()
                && stored.stream()
                        .anyMatch(it ->
                                it instanceof String text && TIME.matcher(text).matches())) {
            throw new IllegalArgumentException(
                    "the time " + before.getFirst() + where + " is a number of no known unit, so give it as text");
        }
    }

    /** Throws {@link IllegalArgumentException} unless a {@code Float} or a {@code Double} has all that its text had. */
    static <N extends Number> N requireExact(String text, N number) {
        if (text.equals(number.toString())) {
            return number;
        }
        double value = number.doubleValue();
        if (!Double.isFinite(value)) {
            throw changed(text, number);
        }
        BigDecimal given = new BigDecimal(text);
        // A whole number may be the shortest name of a float that is another whole number.
        BigDecimal stored = given.scale() == 0 ? new BigDecimal(value) : new BigDecimal(number.toString());
        if (!isSame(given, stored)) {
            throw changed(text, stored);
        }
        return number;
    }

    /** Other programs write a binary fraction with more of its digits than Java does, as 0.10000000000000001 for 0.1. */
    private static boolean isSame(BigDecimal given, BigDecimal stored) {
        return given.compareTo(stored) == 0
                || (given.scale() != 0
                        && given.precision() > stored.precision()
                        && DoubleStream.of(stored.doubleValue(), stored.floatValue())
                                .filter(Double::isFinite)
                                .mapToObj(binary -> new BigDecimal(binary, new MathContext(given.precision())))
                                .anyMatch(longer -> longer.compareTo(given) == 0));
    }

    private static IllegalArgumentException changed(String given, Number stored) {
        return new IllegalArgumentException(
                given + " would be stored as " + stored + ", so give it a wider type, or round it yourself");
    }

    private static List<BigDecimal> numbersAmong(List<Object> scalars) {
        return scalars.stream()
                .filter(JsonTree.Digits.class::isInstance)
                .map(digits -> new BigDecimal(digits.toString()))
                .sorted()
                .toList();
    }

    private static Map<String, List<Object>> scalarsOf(@Nullable Object tree) {
        Map<String, List<Object>> scalars = new LinkedHashMap<>();
        JsonTree.forEachPath(tree, "", false, (path, value) -> {
            if (value instanceof JsonTree.Digits || value instanceof String) {
                scalars.computeIfAbsent(path, _ -> new ArrayList<>()).add(value);
            }
        });
        return scalars;
    }
}
