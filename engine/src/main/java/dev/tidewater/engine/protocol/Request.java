package dev.tidewater.engine.protocol;

import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.checkpoint.Span;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.run.Layer;
import java.util.List;

/** What one node can ask of another. Any request may be answered with {@link Response.Declined}. */
public sealed interface Request {
    /** Requests from a new owner to an old one. */
    sealed interface OfSource extends Request {}

    /** First touches. Answered with {@link Response.Pages}, in the same order. */
    record Fetch(Epoch epoch, List<Touch> touches) implements OfSource {}

    /** @param first whether to send the rest of the key's working set too */
    record Touch(PageQuery query, boolean first) {}

    /** The next piece of a span. Answered with {@link Response.Sections}. */
    record ReadSpan(Span span, long fromCommit) implements OfSource {}

    /** The next piece of what is in memory for a slice. Answered with {@link Response.WorkingSet}. */
    record ReadWorkingSet(Epoch epoch, Slice slice, int position) implements OfSource {}

    /** A piece of a run's file. Answered with {@link Response.Bytes}. */
    record ReadRun(Layer layer, long position, int length) implements OfSource {}

    /** Requests that only open paths, ahead of a plan. Answered with {@link Response.Ready}. */
    sealed interface BeforeMove extends Request {}

    /** Controller to worker: it is likely to be given these ranges, which those workers hold now. */
    record Prepare(List<Range> ranges, List<Address> sources) implements BeforeMove {}

    /** Likely new owner to its source. */
    record Greet(Address newOwner) implements BeforeMove {}

    /** Of a key's owner. Answered with {@link Response.Value}. */
    record Read(byte[] key, boolean allowStale) implements Request {}

    /** Requests to the controller. */
    sealed interface OfController extends Request {}

    /** Who owns this key's partition? Answered with {@link Response.Owners}. */
    record Locate(byte[] key) implements OfController {}

    /** Answered with {@link Response.Status}. */
    record Describe() implements OfController {}

    /** A dry run. Answered with {@link Response.Decided}. */
    record Preview(Command command) implements OfController {}

    /** Answered with {@link Response.Observed}, whose samples go this far back. */
    record Observe(long lastMillis) implements OfController {}

    /** Answered with {@link Response.Decided}. A repeat has the same nonce, and is not carried out again. */
    record Order(long nonce, Command command) implements OfController {}
}
