package dev.tidewater.engine.keyspace;

import dev.tidewater.engine.wire.Inline;

/** One term's ownership of one range. Numbers are unique in a job, and a key's later epochs have higher ones. */
@Inline
public record Epoch(long number) implements Comparable<Epoch> {
    @Override
    public int compareTo(Epoch other) {
        return Long.compare(number, other.number);
    }

    @Override
    public String toString() {
        return "e" + number;
    }
}
