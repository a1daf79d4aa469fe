package dev.tidewater.node.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One object of an export. Methods throw {@link IllegalArgumentException} for a field that is missing or of another type. */
record ExportLine(Map<?, ?> fields) {
    static ExportLine of(@Nullable Object json) {
        if (json instanceof Map<?, ?> fields) {
            return new ExportLine(fields);
        }
        throw new IllegalArgumentException("it is not a JSON object");
    }

    String text(String name) {
        if (fields.get(name) instanceof String text) {
            return text;
        }
        throw new IllegalArgumentException("it needs a string for \"" + name + "\"");
    }

    long number(String name) {
        try {
            if (fields.get(name) instanceof JsonTree.Digits digits) {
                return Long.parseLong(digits.text());
            }
        } catch (NumberFormatException _) {
            // It is refused below, with the field's name.
        }
        throw new IllegalArgumentException("it needs a whole number for \"" + name + "\"");
    }

    /** A number from 0 that fits an {@code int}. */
    int count(String name) {
        long number = number(name);
        if (number < 0 || number > Integer.MAX_VALUE) {
            throw new IllegalArgumentException("\"" + name + "\" cannot be " + number);
        }
        return (int) number;
    }

    /** Those in a list, which may be left out. */
    Stream<ExportLine> objects(String name) {
        return fields.get(name) instanceof List<?> listed ? listed.stream().map(ExportLine::of) : Stream.empty();
    }

    Optional<Boolean> optionalFlag(String name) {
        if (!fields.containsKey(name)) {
            return Optional.empty();
        }
        if (fields.get(name) instanceof Boolean flag) {
            return Optional.of(flag);
        }
        throw new IllegalArgumentException("it needs true or false for \"" + name + "\"");
    }

    Optional<String> optionalText(String name) {
        return fields.containsKey(name) ? Optional.of(text(name)) : Optional.empty();
    }

    OptionalLong optionalNumber(String name) {
        return fields.containsKey(name) ? OptionalLong.of(number(name)) : OptionalLong.empty();
    }
}
