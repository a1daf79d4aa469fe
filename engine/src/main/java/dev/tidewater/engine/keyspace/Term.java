package dev.tidewater.engine.keyspace;

/** One life of a worker. Numbers are unique in a job. */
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
