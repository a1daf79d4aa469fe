package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A range as the planner sees it.
 *
 * @param owner empty if its owner is gone
 * @param load calls a second, of the job's usual cost, in each of {@link LoadBuckets#COUNT} equal parts of the range's slice; empty if unknown
 * @param hotKeys sorted; their load comes on top of that
 * @param bytes the size of its state
 * @param copies where its state is, the best place first; if there is none, with its owner
 */
public record Holding(
        Range range, Optional<Term> owner, List<Long> load, List<HotKey> hotKeys, long bytes, List<Copy> copies) {
    /** A key with much load, and the narrowest range that it can have. */
    public record HotKey(Slice slice, long load) {}
    /** A worker that has the state of a part of the range. */
    public record Copy(Slice slice, Term holder) {}

    /** A range with no hot key, of which only its owner has the state. */
    public Holding(Range range, Optional<Term> owner, List<Long> load, long bytes) {
        this(range, owner, load, List.of(), bytes, List.of());
    }

    /** With that of its hot keys. */
    public long totalLoad() {
        return load.stream().mapToLong(Long::longValue).sum()
                + hotKeys.stream().mapToLong(HotKey::load).sum();
    }

    /** After its own, with those parts of some more that lie in its range. */
    public Holding withCopiesAmong(List<Copy> more) {
        Stream<Copy> within = more.stream()
                .filter(copy -> copy.slice().overlaps(range.slice()))
                .map(copy -> new Copy(copy.slice().intersect(range.slice()), copy.holder()));
        return new Holding(
                range,
                owner,
                load,
                hotKeys,
                bytes,
                Stream.concat(copies.stream(), within).toList());
    }

    Holding renumbered(Range same) {
        return new Holding(same, owner, load, hotKeys, bytes, copies);
    }
}
