package dev.tidewater.api.flow;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.spi.Combiner;
import dev.tidewater.api.spi.RecordFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of fixed windows in which a record changes just one cell. If the aggregate merges, senders can fill such a cell in advance. */
final class Panes<V, A> implements Combiner<V, A> {
    /** A partial aggregate is its format and its value. */
    private static final Codec<List<byte[]>> FIELDS = Packing.list(Codecs.BYTES);

    private final Name name;
    private final MapSpec<Long, A> byStart;
    private final Grid grid;
    private final long paneMillis;
    private final String tag;
    private final Aggregate<? super V, A> aggregate;
    private final boolean isEnabled;

    Panes(Name name, MapSpec<Long, A> byStart, Grid grid, Aggregate<? super V, A> aggregate) {
        this(name, byStart, grid, aggregate, aggregate.merge().isPresent());
    }

    private Panes(
            Name name, MapSpec<Long, A> byStart, Grid grid, Aggregate<? super V, A> aggregate, boolean isEnabled) {
        this.name = name;
        this.byStart = byStart;
        this.grid = grid;
        this.paneMillis = grid.pane();
        this.tag = name.tag("");
        this.aggregate = aggregate;
        this.isEnabled = isEnabled;
    }

    /** For an operator that must see each record. */
    Panes<V, A> uncombined() {
        return new Panes<>(name, byStart, grid, aggregate, false);
    }

    void accept(V value, Context context) {
        MapState<Long, A> cells = context.state(byStart);
        long start = grid.floor(context.timestampMillis(), paneMillis);
        cells.put(start, aggregate.add(open(cells, start, context), value));
    }

    @Override
    public boolean isEnabled() {
        return isEnabled;
    }

    @Override
    public String stateName() {
        return byStart.name();
    }

    @Override
    public long paneOf(long timestampMillis) {
        return Spans.isInRange(timestampMillis) ? grid.floor(timestampMillis, paneMillis) : NO_PANE;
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
        byte[] bytes = readableValueOf(partial);
        Route.requireOnTime(name, context.timestampMillis(), 0, context);
        MapState<Long, A> cells = context.state(byStart);
        long start = paneOf(context.timestampMillis());
        try {
            A later = aggregate.codec().decode(bytes, 0, bytes.length);
            A earlier = open(cells, start, context);
            cells.put(start, earlier == null ? later : merged(earlier, later));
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

    /** A new pane sets the timer of its first window. */
    private @Nullable A open(MapState<Long, A> cells, long start, Context context) {
        A soFar = cells.get(start);
        if (soFar == null) {
            context.timers().set(grid.closing(grid.firstStart(start)).tagged(tag));
        }
        return soFar;
    }

    private A merged(A earlier, A later) {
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
