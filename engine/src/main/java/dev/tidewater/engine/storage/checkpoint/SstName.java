package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.keyspace.Term;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A run's name, which no other writer can ever choose.
 *
 * @param instance tells this job from any other that shares the store, and from an earlier one of the same name
 */
public record SstName(String instance, Term writer, long number) {
    private static final Pattern FORM = Pattern.compile("(.+)\\.t(\\d{1,18})\\.r(\\d{1,18})\\.run");

    public static Optional<SstName> parse(String name) {
        Matcher parts = FORM.matcher(name);
        return parts.matches()
                ? Optional.of(new SstName(
                        parts.group(1), new Term(Long.parseLong(parts.group(2))), Long.parseLong(parts.group(3))))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return instance + "." + writer + ".r" + number + ".run";
    }
}
