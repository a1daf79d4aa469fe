package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.wire.Field;
import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty object that shows a store to be the job's. The leader keeps replacing it with a later one, so a copy of the store
 * soon stops passing for the original.
 *
 * @param prefix starts the names of all the job's markers, and itself starts with the job's instance
 * @param generation the leader's, since two that do not know of each other may write the same number to different stores
 */
public record StoreMarker(
        @Field(1) String prefix,
        @Field(2) long number,
        @Field(3) long generation) {
    private static final Pattern FORM = Pattern.compile("(.+\\.marker\\..+\\.)n(\\d{1,18})\\.g(\\d{1,18})");

    public static Optional<StoreMarker> parse(String name) {
        Matcher parts = FORM.matcher(name);
        return parts.matches()
                ? Optional.of(
                        new StoreMarker(parts.group(1), Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3))))
                : Optional.empty();
    }

    public String name() {
        return prefix + "n" + number + ".g" + generation;
    }

    public String instance() {
        return prefix.substring(0, prefix.indexOf('.'));
    }

    public StoreMarker next(long leader) {
        return new StoreMarker(prefix, number + 1, leader);
    }

    /** Whether this is the same job's, and the same marker or a later one. */
    public boolean isAtLeast(StoreMarker other) {
        return prefix.equals(other.prefix)
                && (number > other.number || (number == other.number && generation >= other.generation));
    }

    /** Whether a store with these objects is the one that this marker was written to. */
    public boolean isMetBy(Collection<String> names) {
        return names.stream().flatMap(name -> parse(name).stream()).anyMatch(found -> found.isAtLeast(this));
    }

    /** Fails unless the store has this marker or a later one. It blocks. */
    public void requireIn(ObjectStore store) throws IOException {
        if (!isMetBy(store.list(prefix()))) {
            throw new IOException("the store " + store.location() + " is not the job's");
        }
    }
}
