package dev.tidewater.engine.keyspace;

import dev.tidewater.engine.wire.Field;
import java.util.List;

/** The key hashes from one up to but not including another. Never empty. */
public record Slice(@Field(1) int from, @Field(2) int until) {
    public static final Slice ALL = new Slice(0, Keys.HASH_LIMIT);

    public Slice {
        if (from < 0 || from >= until || until > Keys.HASH_LIMIT) {
            throw new IllegalArgumentException("no slice runs from " + from + " to " + until);
        }
    }

    public int width() {
        return until - from;
    }

    public boolean contains(int hash) {
        return hash >= from && hash < until;
    }

    public boolean covers(Slice other) {
        return from <= other.from && other.until <= until;
    }

    public boolean overlaps(Slice other) {
        return from < other.until && other.from < until;
    }

    /** The part that lies in both, which must overlap. */
    public Slice intersect(Slice other) {
        return new Slice(Math.max(from, other.from), Math.min(until, other.until));
    }

    /** The narrowest slice that covers both. */
    public Slice hull(Slice other) {
        return new Slice(Math.min(from, other.from), Math.max(until, other.until));
    }

    /**
     * Its two parts on either side of the hash within it that is a multiple of the highest power of two. Slices that are cut in this
     * way again and again come to have the same bounds, wherever they began. It must be wider than one hash.
     */
    public List<Slice> cutOnGrid() {
        int bound = (until - 1) & -Integer.highestOneBit(from ^ (until - 1));
        return List.of(new Slice(from, bound), new Slice(bound, until));
    }

    @Override
    public String toString() {
        return "%08x-%08x".formatted(from, until);
    }
}
