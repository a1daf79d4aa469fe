package dev.tidewater.engine.protocol;

import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.checkpoint.Span;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.run.Layer;
import dev.tidewater.engine.savepoint.SavepointId;
import java.util.List;
import java.util.Optional;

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

    /**
     * Of a key's owner. Answered with {@link Response.Value}.
     *
     * @param stage its name; empty for the first stage that has a view
     * @param cells what to read instead of the view
     */
    record Read(String stage, byte[] key, Optional<Selection> cells, boolean allowStale) implements Request {
        public Read(byte[] key, boolean allowStale) {
            this("", key, Optional.empty(), allowStale);
        }
    }

    /**
     * Controller to worker, for a savepoint. Answered with {@link Response.Parts}.
     *
     * @param pause whether the ranges are to process nothing more until they are resumed
     */
    record Cut(long attempt, List<Reach> ranges, boolean pause) implements Request {}

    /** An epoch, and an input offset that it must have come to before it is cut. */
    record Reach(Epoch epoch, long offset) {}

    /** Answered with {@link Response.Ready} only if the attempt's ranges have been paused all the time since their cut. */
    record Resume(long attempt) implements Request {}

    /** All that a worker is to copy. Answered at once with {@link Response.PartsCopied}. */
    record CopyParts(SavepointId savepoint, List<Checkpoint> parts) implements Request {}

    /** Requests to the controller. */
    sealed interface OfController extends Request {}

    /** Who owns this key's partition? Answered with {@link Response.Owners}. */
    record Locate(String stage, byte[] key) implements OfController {}

    /** Answered with {@link Response.Status}. */
    record Describe() implements OfController {}

    /** A dry run. Answered with {@link Response.Decided}. */
    record Preview(Command command) implements OfController {}

    /** Answered with {@link Response.Observed}, whose samples go this far back. */
    record Observe(long lastMillis) implements OfController {}

    /** Answered with {@link Response.Decided}. A repeat has the same nonce, and is not carried out again. */
    record Order(long nonce, Command command) implements OfController {}

    /** Answered with {@link Response.Saves}. */
    sealed interface OfSavepoints extends OfController {}

    /** Begins a savepoint, whose id follows from the nonce. */
    record Save(long nonce, String label) implements OfSavepoints {}

    /** Gives up on a savepoint if it is under way. */
    record AbandonSave(SavepointId id) implements OfSavepoints {}

    record DescribeSaves() implements OfSavepoints {}
}
