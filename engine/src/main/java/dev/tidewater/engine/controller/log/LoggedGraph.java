package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * How far a change of the job's graph has come.
 *
 * <pre>
 * running  → draining  a controller and enough workers with the new code are waiting
 * draining → draining  one more stage has read all that was sent to it, and is stopped
 * draining → drained   all stages are stopped; the new controller claims the log
 * either   → running   the leader calls it off, as every other leader does at its start
 * drained  → running   the new controller logs the new graph, and the terms so far become former ones
 * </pre>
 */
public record LoggedGraph(
        @Field(1) Optional<Drain> drain, @Field(2) Optional<Former> former) {
    static final LoggedGraph UNCHANGED = new LoggedGraph(Optional.empty(), Optional.empty());

    /**
     * @param offer the nonce of the offer that it is for
     * @param watermarks the highest of each stage, once all are stopped
     * @param closings from then on too, where the ranges of the replaced stages have stopped, without their state. So it has for each
     *     broadcast table the range that has come least far in it
     */
    public record Drain(
            @Field(1) long offer,
            @Field(2) Stop stop,
            @Field(3) List<Long> watermarks,
            @Field(100) List<Checkpoint> closings) {
        public static Drain underWay(long offer, Stop stop) {
            return new Drain(offer, stop, List.of(), List.of());
        }

        public boolean isComplete() {
            return stop.isFinal();
        }
    }

    /**
     * The graph before the present one. Its terms stay stopped, and only hand over their ranges and serve their state.
     *
     * @param firstTerm the first of the present graph
     */
    public record Former(
            @Field(1) JobTopology layout,
            @Field(2) Stop stop,
            @Field(3) Term firstTerm) {}

    /** Empty for a term of the present graph. */
    public Optional<Former> formerOf(Term term) {
        return former.filter(it -> term.compareTo(it.firstTerm()) < 0);
    }

    /** What keeps a term's stages from processing, if anything. */
    public Optional<Stop> stopFor(Term term) {
        return formerOf(term).map(Former::stop).or(() -> drain.map(Drain::stop));
    }

    LoggedGraph with(Optional<Drain> next) {
        return new LoggedGraph(next, former);
    }

    LoggedGraph succeeding(JobTopology layout, Term firstTerm) {
        return new LoggedGraph(
                Optional.empty(),
                Optional.of(new Former(layout, drain.orElseThrow().stop(), firstTerm)));
    }
}
