package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedGraph;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Grant;
import dev.tidewater.engine.protocol.HeldRecord;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Tells each worker all that it is to hold, whenever that changes and until it has heard. */
public final class Assignments {
    /** So many cost the leader next to nothing, and a small job's figures stay as fresh as they can be. */
    private static final int FEWEST_REPORTS_PER_BEAT = 250;

    /** A report then still comes within the failure timeout. */
    private static final int MOST_BEATS_PER_REPORT = 4;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final ReportWatch holding;
    private final Set<Term> toSend = new TreeSet<>();
    private final List<Address> upToDate = new ArrayList<>();

    /** When a term that held ranges last ended. A new leader takes that to be now, since it is not logged. */
    private Optional<Long> fencedNanos;

    private List<HeldRecord> heldRecords = List.of();

    public Assignments(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.holding = heartbeats.watch(
                report -> report.restatement().checkpoints().stream().anyMatch(Assignments::mayHoldRecords));
        this.fencedNanos = Optional.of(context.nanos()).filter(_ -> state.plan().number() > 0);
    }

    /** Workers of a former graph may not have this leader on their lists, and then must hear from it first. */
    public void start() {
        state.members().stream()
                .map(Member::term)
                .filter(state::isOfFormerGraph)
                .forEach(this::resend);
    }

    /** Notes whom an event concerns, before it is applied. */
    public void onEvent(ControlEvent event) {
        switch (event) {
            case ControlEvent.Admitted admitted -> {
                heartbeats.onAdmitted(admitted.admission().term(), admitted.timeoutMillis());
                changed(admitted.admission().term());
                tellOfAbandonedWindows(admitted.code().schema());
            }
            case ControlEvent.Planned planned -> {
                planned.released().forEach(this::changed);
                planned.moves().forEach(move -> {
                    changed(move.owner());
                    changed(move.range());
                });
            }
            case ControlEvent.Closed(Checkpoint closing) -> changed(closing.range());
            case ControlEvent.OutputsPending(PendingOutputs pending) -> changed(pending.range());
            case ControlEvent.Retired(Epoch epoch) ->
                changed(state.epochState(epoch).range());
            case ControlEvent.TermEnded ended ->
                state.epochStatesOf(ended.term()).forEach(epochState -> {
                    fencedNanos = Optional.of(context.nanos());
                    changed(epochState.range());
                });
            case ControlEvent.OutputResumed resumed -> {
                if (heartbeats.isAlive(resumed.term())) {
                    changed(resumed.term());
                }
            }
            case ControlEvent.RemedyApplied _,
                    ControlEvent.RemedySpent _,
                    ControlEvent.CallHung _,
                    ControlEvent.StopChanged _,
                    ControlEvent.GraphDraining _,
                    ControlEvent.OutputChanged _,
                    ControlEvent.OutputScattered _,
                    ControlEvent.FeatureLevelRaised _,
                    ControlEvent.InputEnded _,
                    ControlEvent.HangCleared _ -> changedForAll();
            case ControlEvent.SaveEnded _ when state.stop().isPresent() -> changedForAll();
            case ControlEvent.InputChanged(int stage, InputState input)
            when concernsAll(state.layout().inputs().get(stage).state(), input) -> changedForAll();
            case ControlEvent.InputChanged(int stage, InputState input) ->
                input.truncated()
                        .forEach(partition ->
                                state.layout().readersOf(stage, partition).forEach(home -> changed(Range.whole(home))));
            case ControlEvent.Created _,
                    ControlEvent.Restored _,
                    ControlEvent.GraphChanged _,
                    ControlEvent.OutputAdded _,
                    ControlEvent.OfSavepoint _,
                    ControlEvent.StoreMarked _,
                    ControlEvent.InstanceChosen _,
                    ControlEvent.FeatureLevelRequired _,
                    ControlEvent.JournalChosen _,
                    ControlEvent.Adopted _,
                    ControlEvent.OfTails _,
                    ControlEvent.OfRepeats _,
                    ControlEvent.TermUnfinished _,
                    ControlEvent.FloorFound _,
                    ControlEvent.FallbackMoved _,
                    ControlEvent.Advanced _,
                    ControlEvent.ProbesPassed _,
                    ControlEvent.CodeRestated _,
                    ControlEvent.Concluded _,
                    ControlEvent.Restated _ -> {}
        }
    }

    public void acknowledge(Member member, long version) {
        HeartbeatTracker.Presence presence = heartbeats.of(member.term());
        if (version >= presence.sentVersion) {
            presence.behindSinceNanos = Long.MAX_VALUE;
        }
        if (version < presence.neededVersion) {
            resend(member.term());
        } else {
            presence.behindSinceNanos = Long.MAX_VALUE;
            presence.hasCaughtUp = true;
            upToDate.add(member.address());
        }
    }

    /** Answers the heartbeats that needed no news. One by one, each answer would wake the network's thread. */
    public void tick() {
        heldRecords = findHeldRecords();
        Message.Unchanged unchanged = new Message.Unchanged(
                context.exchange().address(), heldRecords, findIdleUntilWatermark(), pulsesPerReport());
        context.exchange().sendToAll(upToDate, unchanged);
        upToDate.clear();
    }

    /** A power of two less one, so that the third of the heartbeats which standbys get has reports too. */
    private int pulsesPerReport() {
        int beats = Math.clamp(state.members().size() / FEWEST_REPORTS_PER_BEAT, 1, MOST_BEATS_PER_REPORT);
        return state.layout().has(Feature.PULSES) ? Integer.highestOneBit(beats) - 1 : 0;
    }

    public void resend(Term term) {
        if (toSend.isEmpty()) {
            context.ports().loop().schedule(0, this::send);
        }
        toSend.add(term);
    }

    private static boolean concernsAll(InputState before, InputState after) {
        return Stream.<Function<InputState, ?>>of(
                        InputState::awaits,
                        InputState::lateEnds,
                        InputState::verdicts,
                        InputState::growths,
                        InputState::countsKnownUpTo,
                        InputState::countUsedByAll,
                        InputState::takesTurns,
                        InputState::preloads)
                .anyMatch(part -> !part.apply(before).equals(part.apply(after)));
    }

    /** Only the first worker with a schema is news. */
    private void tellOfAbandonedWindows(JobSchema newcomer) {
        if (state.oneOfEachSchema().noneMatch(member -> member.code().schema().equals(newcomer))
                && state.oneOfEachSchema()
                        .anyMatch(member -> !Compatibility.abandonedWindows(
                                        member.code().schema(), newcomer)
                                .isEmpty())) {
            changedForAll();
        }
    }

    private List<String> abandonedWindowsOf(Member member) {
        return state.oneOfEachSchema()
                .flatMap(
                        other -> Compatibility.abandonedWindows(
                                member.code().schema(), other.code().schema())
                                .stream())
                .distinct()
                .toList();
    }

    private void changedForAll() {
        state.members().stream().map(Member::term).filter(heartbeats::isAlive).forEach(this::changed);
    }

    private void changed(Range range) {
        OutputInheritance.ownersAround(state, range).filter(heartbeats::isAlive).forEach(this::changed);
    }

    private void changed(Term term) {
        heartbeats.of(term).neededVersion = state.version() + 1;
        resend(term);
    }

    /** Each is built now and sent later, so that it cannot hold a decision that is not durable by then. */
    private void send() {
        for (Term term : toSend) {
            state.findMember(term).filter(this::hasNoneWaiting).ifPresent(member -> {
                List<Grant> grants =
                        state.epochStatesOf(term).map(this::grantOf).toList();
                Message.Assignment assignment = new Message.Assignment(
                        context.exchange().address(),
                        state.version(),
                        state.graph()
                                .formerOf(term)
                                .map(LoggedGraph.Former::layout)
                                .orElse(state.layout()),
                        member.admission(),
                        grants,
                        state.isDismissed(member) && !heartbeats.staysAsASpare(term),
                        state.remedies().standing(),
                        member.resumptions(),
                        hungCallsFor(member, grants),
                        state.graph().stopFor(term).or(state::stop),
                        fencedNanos.map(nanos -> TimeUnit.NANOSECONDS.toMillis(context.nanos() - nanos)),
                        state.provenance().trustIn(member.code()),
                        heldRecords,
                        OutputInheritance.listFor(state, term),
                        Optional.of(state.outputs().scopes().of(term, state.layout()))
                                .filter(scope -> !scope.isAll()),
                        OutputInheritance.heirsOf(state, term),
                        abandonedWindowsOf(member));
                HeartbeatTracker.Presence presence = heartbeats.of(term);
                presence.builtVersion = assignment.version();
                context.decisions().whenDurable(() -> {
                    presence.untold = false;
                    presence.sentVersion = assignment.version();
                    presence.behindSinceNanos = Math.min(presence.behindSinceNanos, context.nanos());
                    context.exchange().send(member.address(), assignment);
                });
            });
        }
        toSend.clear();
    }

    /** Empty unless every worker says that it is idle. */
    private Optional<Long> findIdleUntilWatermark() {
        long lowest = Long.MAX_VALUE;
        for (Member member : state.members()) {
            Optional<Long> own = heartbeats.reportOf(member.term()).flatMap(Report::idleUntilWatermark);
            if (own.isEmpty()) {
                return own;
            }
            lowest = Math.min(lowest, own.get());
        }
        return Optional.of(lowest);
    }

    /** Those in the workers' last checkpoints. */
    private List<HeldRecord> findHeldRecords() {
        return holding.reports().stream()
                .flatMap(report -> report.restatement().checkpoints().stream())
                .filter(Assignments::mayHoldRecords)
                .flatMap(this::heldRecordsIn)
                .distinct()
                .toList();
    }

    private static boolean mayHoldRecords(Checkpoint checkpoint) {
        return !checkpoint.source().futureRecords().isEmpty()
                || checkpoint.added().stream()
                        .anyMatch(added -> !added.position().futureRecords().isEmpty());
    }

    private Stream<HeldRecord> heldRecordsIn(Checkpoint checkpoint) {
        JobTopology layout = state.layout();
        return checkpoint
                .sources(layout.ids().indexOf(checkpoint.range().partition()))
                .flatMap(source -> checkpoint.in(source).source().futureRecords().stream()
                        .map(record -> new HeldRecord(layout.partitionOf(checkpoint.range(), source), record)));
    }

    /** While the control log takes no writes, each of a worker's heartbeats would otherwise add another copy to the queue. */
    private boolean hasNoneWaiting(Member member) {
        HeartbeatTracker.Presence presence = heartbeats.of(member.term());
        return presence.builtVersion <= presence.sentVersion || presence.builtVersion < presence.neededVersion;
    }

    /** Other code gets its own try, which is how an upgrade frees a range. */
    private List<HungCall> hungCallsFor(Member member, List<Grant> grants) {
        return state.hungCalls().stream()
                .flatMap(call ->
                        call.build().equals(member.code().build()) ? Stream.of(call) : call.remainder().stream())
                .filter(call -> call.site().isView()
                        || grants.stream()
                                .anyMatch(grant ->
                                        reads(grant.range(), call.site().partition())))
                .distinct()
                .toList();
    }

    /** Once its input has grown, or if its stage has shared logs, a range reads other partitions than its home. */
    private boolean reads(Range range, Partition partition) {
        JobTopology layout = state.layout();
        Partition home = layout.homeOf(range.partition());
        return home.equals(partition)
                || (home.topic().equals(partition.topic())
                        && layout.readersOf(layout.stageOf(range.partition()), partition.index())
                                .anyMatch(reader -> reader == range.partition()));
    }

    private Grant grantOf(EpochState epochState) {
        List<EpochState> predecessors = epochState.standsAlone()
                ? List.of()
                : epochState.predecessors().stream().map(state::epochState).toList();
        List<Grant.Source> sources = state.overlapping(epochState.range())
                .filter(earlier -> earlier.epoch().compareTo(epochState.epoch()) < 0)
                .flatMap(earlier ->
                        addressOf(earlier)
                                .map(address -> new Grant.Source(earlier.epoch(), earlier.range(), address))
                                .stream())
                .toList();
        return new Grant(
                epochState.epoch(),
                epochState.range(),
                predecessors.stream()
                        .map(earlier -> new Grant.Predecessor(earlier.epoch(), earlier.closing()))
                        .toList(),
                predecessors.stream()
                        .mapToLong(earlier -> heartbeats
                                .statusOf(earlier)
                                .map(status -> status.bySource().getFirst().offset())
                                .orElse(-1L))
                        .min()
                        .orElse(-1),
                sources.reversed(),
                epochState.successors().stream()
                        .map(epoch -> new Grant.Successor(
                                epoch, state.findEpochState(epoch).flatMap(this::addressOf)))
                        .toList(),
                epochState.isClosed());
    }

    private Optional<Address> addressOf(EpochState epochState) {
        return state.findMember(epochState.owner()).map(Member::address);
    }
}
