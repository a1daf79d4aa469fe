package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.PendingOutputs;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The leader's rules for which results must wait for which, when ranges change hands with {@link PendingOutputs}. */
public final class OutputInheritance {
    private OutputInheritance() {}

    /** Logs an account of an epoch's pending outputs, if it is news. The first must come no later than the epoch's closing. */
    public static void log(LeaderContext context, PendingOutputs told) {
        ControlState state = context.state();
        Optional<PendingOutputs> logged = state.outputs().findPending(told.epoch());
        PendingOutputs next =
                logged.map(known -> known.narrowedTo(told.partitions())).orElse(told);
        boolean isNews = logged.map(known -> !known.equals(next))
                .orElse(state.isOpen(told.epoch()) && !state.hasEnded(told.owner()) && !told.isEmpty());
        if (isNews) {
            context.decisions().decide(new ControlEvent.OutputsPending(next));
        }
    }

    /** For a term's assignment: its own pending outputs, and all those of other terms that any of its results must follow. */
    static List<PendingOutputs> listFor(ControlState state, Term term) {

        List<PendingOutputs> own = state.outputs().ownedBy(term);
        Stream<PendingOutputs> earlier = Stream.concat(
                        state.epochStatesOf(term).flatMap(epoch -> before(state, epoch.epoch(), epoch.range())),
                        own.stream().flatMap(pending -> before(state, pending.epoch(), pending.range())))
                .filter(pending -> !pending.owner().equals(term))
                .map(pending -> asSeenBy(state, term, pending))
                .distinct();
        return Stream.concat(own.stream(), earlier).toList();
    }

    /** The other workers that may be holding results back behind a term's pending outputs. */
    static List<Address> heirsOf(ControlState state, Term term) {
        if (!state.layout().has(Feature.DIRECT_WORD_TO_HEIRS)) {
            return List.of();
        }
        return state.outputs().ownedBy(term).stream()
                .flatMap(pending -> ownersAround(state, pending.range()))
                .distinct()
                .filter(other -> !other.equals(term))
                .flatMap(other -> state.findMember(other).stream())
                .map(Member::address)
                .toList();
    }

    /** Those that have an epoch, or pending outputs, of any of these keys. */
    static Stream<Term> ownersAround(ControlState state, Range range) {
        return Stream.concat(
                state.overlapping(range).map(EpochState::owner),
                state.outputs().overlapping(range).map(PendingOutputs::owner));
    }

    /** What the control log knows of an epoch, unless all its outputs are published. */
    static Optional<PendingOutputs> find(ControlState state, Epoch epoch) {
        return state.outputs()
                .findPending(epoch)
                .or(() -> state.findEpochState(epoch)
                        .filter(open -> !open.isClosed())
                        // Its owner may have handed it over already, with outputs pending anywhere.
                        .map(open -> new PendingOutputs(epoch, open.range(), open.owner(), PartitionSet.ALL, 0, 0)));
    }

    /** Once an output's new partitions have been adopted, a key's later results may go to another partition than its earlier ones. */
    static PendingOutputs asSeenBy(ControlState state, Term term, PendingOutputs pending) {
        boolean spreadsKeysOtherwise =
                state.layout().outdates(pending.owner()) && pending.owner().compareTo(term) < 0;
        return spreadsKeysOtherwise && !pending.isEmpty() ? pending.with(PartitionSet.ALL) : pending;
    }

    private static Stream<PendingOutputs> before(ControlState state, Epoch epoch, Range range) {
        return Stream.concat(
                        state.overlapping(range).map(EpochState::epoch),
                        state.outputs().overlapping(range).map(PendingOutputs::epoch))
                .filter(earlier -> earlier.compareTo(epoch) < 0)
                .flatMap(earlier -> find(state, earlier).stream());
    }
}
