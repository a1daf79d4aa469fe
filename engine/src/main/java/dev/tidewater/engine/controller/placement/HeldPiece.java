package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A part of a range of which the same workers have copies throughout.
 *
 * @param holders the best place first; its owner is among them
 */
record HeldPiece(Range range, Term owner, List<Term> holders) {
    /** Cuts a range at the bounds of its copies. */
    static List<HeldPiece> of(Range range, Term owner, List<Holding.Copy> copies) {
        int[] bounds = Stream.concat(Stream.of(range.slice()), copies.stream().map(Holding.Copy::slice))
                .flatMapToInt(slice -> IntStream.of(slice.from(), slice.until()))
                .distinct()
                .sorted()
                .toArray();
        List<HeldPiece> pieces = new ArrayList<>();
        for (int i = 1; i < bounds.length; i++) {
            Slice piece = new Slice(bounds[i - 1], bounds[i]);
            Stream<Term> withCopies =
                    copies.stream().filter(copy -> copy.slice().covers(piece)).map(Holding.Copy::holder);
            pieces.add(new HeldPiece(
                    new Range(range.partition(), piece),
                    owner,
                    Stream.concat(withCopies, Stream.of(owner)).distinct().toList()));
        }
        return pieces;
    }

    HeldPiece cutTo(Range part) {
        return new HeldPiece(part, owner, holders);
    }
}
