package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty object that a leader writes to its store when asked, so that no copy which was made earlier has it. Unlike a
 * {@link StoreMarker} it is never logged, and does not make that store the job's. It only shows that a worker has the same one.
 *
 * @param marker the job's latest when this was written
 * @param generation the leader's
 * @param serial counts that leader's challenges
 */
public record StoreChallenge(
        @Field(1) StoreMarker marker,
        @Field(2) long generation,
        @Field(3) long serial) {
    private static final Pattern FORM = Pattern.compile(".+\\.challenge\\.g(\\d{1,18})\\.n(\\d{1,18})\\.m(\\d{1,18})");

    /** Whether an object is a challenge that was written while an earlier marker than this was the latest. */
    public static boolean precedes(String name, StoreMarker marker) {
        Matcher parts = FORM.matcher(name);
        return parts.matches() && Long.parseLong(parts.group(3)) < marker.number();
    }

    /** The first marker that was surely written after it, and so will do in its place. It is kept until the store has that one. */
    public StoreMarker successor() {
        return new StoreMarker(marker.prefix(), marker.number() + 2, 0);
    }

    /** Starts the names of all the job's challenges. */
    public String prefix() {
        return prefixOf(marker);
    }

    public static String prefixOf(StoreMarker marker) {
        return marker.instance() + ".challenge.";
    }

    public String name() {
        return prefix() + "g" + generation + ".n" + serial + ".m" + marker.number();
    }

    /** Whether this is the same job's, and the same challenge or a later one. */
    public boolean isAtLeast(StoreChallenge other) {
        return prefix().equals(other.prefix())
                && (generation > other.generation || (generation == other.generation && serial >= other.serial));
    }

    /** Whether any of these objects, which have its prefix, is this challenge or a later one. */
    public boolean isMetBy(Collection<String> names) {
        return names.stream().flatMap(name -> sibling(name).stream()).anyMatch(found -> found.isAtLeast(this));
    }

    private Optional<StoreChallenge> sibling(String name) {
        Matcher parts = FORM.matcher(name);
        return parts.matches()
                ? Optional.of(
                        new StoreChallenge(marker, Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))))
                : Optional.empty();
    }
}
