package dev.tidewater.engine.control.log;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.checkpoint.RecoveryPoint;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.engine.savepoint.SavepointId;
import dev.tidewater.engine.schema.Code;
import java.util.List;
import java.util.Optional;

/** One decision. */
public sealed interface ControlEvent {
    /** The job begins, at these input offsets. */
    record Created(Layout layout, List<Long> startOffsets) implements ControlEvent {}

    /** The job begins instead with these closed epochs, which are the parts of a savepoint. */
    record Restored(Layout layout, List<Checkpoint> starts, Provenance provenance) implements ControlEvent {}

    /** Newer code writes one more topic. */
    record OutputAdded(Layout.Topic topic) implements ControlEvent {}

    /** A term begins, as a spare. */
    record Admitted(Admission admission, Code code) implements ControlEvent {}

    /** The one step: every moved range has its new owner and epoch. */
    record Planned(Plan plan, List<Term> activated, List<Term> released, List<Move> moves) implements ControlEvent {}

    /** An epoch's checkpoint is in its term's journal, so it no longer rests on its predecessors'. */
    record Adopted(Epoch epoch) implements ControlEvent {}

    /** An epoch has its last checkpoint, and its outputs are published. */
    record Closed(Checkpoint closing) implements ControlEvent {}

    /** A term is fenced at this journal offset. Each epoch that it had begun has been logged as closed. */
    record TermEnded(Term term, long fenceOffset) implements ControlEvent {}

    /** Nobody needs a closed epoch any more. */
    record Retired(Epoch epoch) implements ControlEvent {}

    /** Closing this term will start here or later, so its journal may be trimmed to here. */
    record Advanced(Term term, RecoveryPoint point) implements ControlEvent {}

    /** A plan is over. This is only for the record. */
    record Concluded(PastPlan plan) implements ControlEvent {}

    /** A step of the one savepoint that is under way; see {@link LoggedSavepoint}. */
    sealed interface OfSavepoint extends ControlEvent {}

    record SaveBegun(SavepointId id, String label, long millis) implements OfSavepoint {}

    record SaveCut(int writers, List<Checkpoint> parts) implements OfSavepoint {}

    record PartsSaved(List<Checkpoint> copies) implements OfSavepoint {}

    record SaveEnded(Optional<String> failure) implements OfSavepoint {}

    /** Everything, so that the log before it can be trimmed. */
    record Restated(
            long version,
            Optional<Layout> layout,
            Plan plan,
            long nextTerm,
            long nextEpoch,
            List<Member> members,
            List<Tenure> tenures,
            List<Long> journalEnds,
            List<PastPlan> history,
            Provenance provenance,
            List<LoggedSavepoint> savings)
            implements ControlEvent {}

    /**
     * @param sizedMillis when the number of wanted workers last changed
     * @param order the nonce of the last order carried out, so that a new leader does not carry out its repeat
     */
    record Plan(long number, String reason, long startedMillis, int wantedWorkers, long sizedMillis, long order) {}

    /** A new epoch, which succeeds the current epochs that its range overlaps. */
    record Move(Epoch epoch, Range range, Term owner) {}
}
