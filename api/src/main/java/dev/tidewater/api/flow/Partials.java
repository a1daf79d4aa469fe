package dev.tidewater.api.flow;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.spi.Combiner;
import dev.tidewater.api.spi.RecordFormat;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The partial aggregates of an operator in which a record changes just one cell. If the aggregate merges, senders can fill such a cell in
 * advance.
 *
 * @param paneOf gives the number of a time's cell
 * @param isEnabled see {@link Combiner#isEnabled}
 */
record Partials<K, V, A>(
        Name name,
        String stateName,
        Aggregate<? super V, A> aggregate,
        LongUnaryOperator paneOf,
        Target<K, A> target,
        boolean isEnabled)
        implements Combiner<V, A> {
    /** The operator's cells. */
    interface Target<K, A> {
        /** Changes the cell of the call's time. */
        void add(K key, Addition<A> addition, Context context);

        /** Refuses a partial aggregate as it would each of its records. */
        default void admit(Context context) {}

        /** See {@link Combiner#passesResultsOn}. */
        default boolean passesResultsOn() {
            return true;
        }
    }

    /** A partial aggregate is its format and its value. */
    private static final Codec<List<byte[]>> FIELDS = Packing.list(Codecs.BYTES);

    /** For an operator that must see each record. */
    Partials<K, V, A> uncombined() {
        return new Partials<>(name, stateName, aggregate, paneOf, target, false);
    }

    @Override
    public boolean passesResultsOn() {
        return target.passesResultsOn();
    }

    @Override
    public long paneOf(long timestampMillis) {
        return Spans.isInRange(timestampMillis) ? paneOf.applyAsLong(timestampMillis) : NO_PANE;
    }

    @Override
    public A add(@Nullable A soFar, V value) {
        return aggregate.add(soFar, value);
    }

    @Override
    public byte[] encode(A partial) {
        return FIELDS.encode(
                List.of(Codecs.STRING.encode(format()), aggregate.codec().encode(partial)));
    }

    @Override
    public void merge(byte[] partial, Context context) {
        throw new UnsupportedOperationException("operator " + name + " must be given the key of a partial aggregate");
    }

    @Override
    @SuppressWarnings("unchecked") // The stage was made for this operator, and reads its keys.
    public void merge(Object key, byte[] partial, Context context) {
        byte[] bytes = readableValueOf(partial);
        target.admit(context);
        try {
            target.add((K) key, earlier -> merged(earlier, aggregate.codec().decode(bytes, 0, bytes.length)), context);
        } catch (BadRecordException e) {
            if (e instanceof UnknownSchemaException unknown && unknown.isPending()) {
                throw e;
            }
            throw new IllegalStateException(
                    "operator " + name + " refused to merge several records (" + e.getMessage()
                            + "), which are too late to be dead letters; check records before keyBy(...)",
                    e);
        }
    }

    private A merged(@Nullable A earlier, A later) {
        if (earlier == null) {
            return later;
        }
        if (aggregate.merge().isEmpty()) {
            throw new IllegalStateException("another version of the job has combined records for operator " + name
                    + ", whose aggregate therefore needs merging(...) until they are processed");
        }
        return aggregate.merge().get().apply(earlier, later);
    }

    /** In an upgrade, a worker that still has the old code can be sent the new code's format. */
    private byte[] readableValueOf(byte[] partial) {
        List<byte[]> fields = FIELDS.decode(partial, 0, partial.length);
        String written = Codecs.STRING.decode(fields.get(0), 0, fields.get(0).length);
        Codec<A> codec = aggregate.codec();
        if (!written.isEmpty()
                && !written.equals(format())
                && !codec.olderFormats().contains(written)) {
            throw new IllegalStateException("another version of the job has combined records for operator " + name
                    + " as '" + written + "'; the range goes on once an upgrade gives it a codec that reads that");
        }
        return fields.get(1);
    }

    /** The versions of a record have different formats, and yet read each other's bytes. */
    private String format() {
        String format = aggregate.codec().format();
        return format.contains(RecordFormat.START) ? "" : format;
    }
}
