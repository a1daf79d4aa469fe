package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.VerdictReport;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes each {@link SchemaVerdict} through its phases, lifts one that the job's code has outgrown, and forgets the bounds that all ranges have passed. */
final class VerdictBounds {
    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final ControlCopies copies;

    VerdictBounds(LeaderContext context, HeartbeatTracker heartbeats, ControlCopies copies) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.copies = copies;
    }

    void tick() {
        IntStream.range(0, state.layout().inputs().size()).forEach(stage -> {
            InputState input = state.layout().inputs().get(stage).state();
            List<SchemaVerdict> next = input.verdicts().stream()
                    .flatMap(verdict -> advance(stage, verdict).stream())
                    .toList();
            if (!next.equals(input.verdicts())) {
                context.decisions().decide(new ControlEvent.InputChanged(stage, input.withVerdicts(next)));
            }
        });
    }

    private Optional<SchemaVerdict> advance(int stage, SchemaVerdict verdict) {
        return switch (verdict.phase()) {
            case ASKING ->
                Optional.of(
                        furthestReads(stage, verdict).map(verdict::boundedAt).orElse(verdict));
            case STORING -> Optional.of(isStored(stage, verdict) ? verdict.settled() : verdict);
            case SETTLED -> {
                if (verdict.isStanding() && isOutgrown(verdict)) {
                    yield Optional.of(verdict.beingLifted());
                }
                if (!isPassed(stage, verdict)) {
                    yield Optional.of(verdict);
                }
                yield verdict.lifted()
                        ? Optional.empty()
                        : Optional.of(SchemaVerdict.unbounded(verdict.id(), verdict.selector()));
            }
        };
    }

    /** Empty until every range has answered. A later epoch gets its keys from these, and hears of the verdict with them. */
    private Optional<List<Long>> furthestReads(int stage, SchemaVerdict verdict) {
        List<Long> bounds = new ArrayList<>(
                Collections.nCopies(state.layout().inputs().get(stage).usedPartitions(), Long.MIN_VALUE));
        for (int partition : state.layout().partitionsOf(stage).toArray()) {
            for (EpochState epoch : state.currentIn(Range.whole(partition)).toList()) {
                List<VerdictReport> answers = reportsOf(epoch.owner(), verdict)
                        .filter(report -> report.epoch().equals(epoch.epoch()))
                        .toList();
                if (answers.isEmpty()) {
                    return Optional.empty();
                }
                for (VerdictReport answer : answers) {
                    int index = answer.added()
                            .map(Source::partition)
                            .orElse(state.layout().locate(partition).index());
                    bounds.set(index, Math.max(bounds.get(index), answer.readOffset()));
                }
            }
        }
        return Optional.of(bounds);
    }

    private boolean isStored(int stage, SchemaVerdict verdict) {
        return copies.uploaded()
                .flatMap(ControlEvent.Restated::layout)
                .filter(topology ->
                        topology.inputs().get(stage).state().verdicts().contains(verdict))
                .isPresent();
    }

    private boolean isOutgrown(SchemaVerdict verdict) {
        return state.members().stream()
                .flatMap(member -> reportsOf(member.term(), verdict))
                .anyMatch(VerdictReport::outgrown);
    }

    /** A savepoint that is under way may have been cut before the bound, so its manifest must still learn of that. */
    private boolean isPassed(int stage, SchemaVerdict verdict) {
        return (verdict.lifted() || !verdict.from().isEmpty())
                && state.savingUnderWay().isEmpty()
                && state.layout()
                        .partitionsOf(stage)
                        .allMatch(partition -> state.currentIn(Range.whole(partition))
                                .allMatch(epoch -> heartbeats
                                        .statusOf(epoch)
                                        .filter(status -> status.offset() != RangeStatus.UNKNOWN)
                                        .filter(status -> hasPassed(status, verdict))
                                        .isPresent()));
    }

    private boolean hasPassed(RangeStatus range, SchemaVerdict verdict) {
        return range.bySource().stream()
                .allMatch(source -> source.offset()
                        >= verdict.boundIn(
                                state.layout().locate(source.partition()).index()));
    }

    /** An answer about a verdict's start says nothing about its end. */
    private Stream<VerdictReport> reportsOf(Term term, SchemaVerdict verdict) {
        return heartbeats.reportOf(term).stream()
                .flatMap(report -> report.verdicts().stream())
                .filter(report -> report.verdict() == verdict.id() && report.lifted() == verdict.lifted());
    }
}
