package dev.tidewater.engine.keyspace;

import dev.tidewater.engine.wire.Inline;

/** One life of a worker. Numbers are unique in a job. */
@Inline
public record Term(long number) implements Comparable<Term> {
    @Override
    public int compareTo(Term other) {
        return Long.compare(number, other.number);
    }

    @Override
    public String toString() {
        return "t" + number;
    }
}
