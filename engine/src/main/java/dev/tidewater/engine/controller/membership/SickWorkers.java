package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Replaces an active worker whose own store, disk or way to an input has failed for some time, while another worker's has not. It is fenced and not
 * drained, since a drained worker exits, and this one is of use again once its fault has gone.
 */
final class SickWorkers {
    private static final int TIMEOUTS_OF_PATIENCE = 20;

    /** A worker looks at its store once in a collection interval, so a shorter silence does not show that it is well. */
    private static final int COLLECTIONS_OF_PATIENCE = 4;

    private static final int MAX_DOUBLINGS = 6;
    private static final long FORGOTTEN_AFTER_NANOS = Duration.ofHours(2).toNanos();
    private static final Set<Wait> WAITS_FOR_FILES = Set.of(Wait.STORE, Wait.MEMORY, Wait.STATE);

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final ReportWatch faulty;

    /** A sick worker's disk may then have the last copy, which only it can go on using. */
    private final BooleanSupplier storeLacksRuns;

    private final BiConsumer<Member, String> fence;

    /** State that fills one disk may fill the next, so each replacement doubles the pause before another. */
    private int doublings;

    private long replacedNanos;

    SickWorkers(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            BooleanSupplier storeLacksRuns,
            BiConsumer<Member, String> fence) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.storeLacksRuns = storeLacksRuns;
        this.fence = fence;
        this.faulty = heartbeats.watch(report ->
                report.fault().isPresent() || !report.unreachedInputs().isEmpty());
    }

    void tick() {
        long sinceNanos = context.nanos() - replacedNanos;
        if (sinceNanos > FORGOTTEN_AFTER_NANOS) {
            doublings = 0;
        }
        if (doublings > 0 && sinceNanos < patienceNanos() << (doublings - 1)) {
            return;
        }
        for (Term term : faulty.terms()) {
            Member member = state.member(term);
            Optional<String> fault = faultOf(member.term());
            if (fault.isPresent()
                    && member.role() == Role.ACTIVE
                    && hasLasted(member.term())
                    && canBeRelieved(member)
                    && !storeLacksRuns.getAsBoolean()) {
                doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
                replacedNanos = context.nanos();
                fence.accept(member, fault.get() + ", and another worker has no such trouble");
                return;
            }
        }
    }

    List<Problem> problems() {
        if (!heartbeats.isAnyFit()) {
            return List.of();
        }
        return faulty.terms().stream()
                .map(state::member)
                .filter(member -> member.role() == Role.SPARE)
                .flatMap(member -> faultOf(member.term())
                        .map(why -> WorkerProblem.WORKER_SICK.of(
                                member.id(), member.id() + " is given no ranges, since " + why))
                        .stream())
                .toList();
    }

    /** Workers that have their own load take on more only if its ranges would otherwise stand still. */
    private boolean canBeRelieved(Member sick) {
        boolean failsToRead = heartbeats.reportOf(sick.term()).stream()
                .filter(report -> !report.unreachedInputs().isEmpty())
                .flatMap(report -> report.ranges().stream())
                .anyMatch(RangeStatus::mayFailToRead);
        if (!failsToRead
                && heartbeats.reportOf(sick.term()).flatMap(Report::fault).isEmpty()) {
            // Its ranges of the input that it cannot reach have moved.
            return false;
        }
        boolean isHeldUp = failsToRead
                || heartbeats.reportOf(sick.term()).stream()
                        .flatMap(report -> report.ranges().stream())
                        .flatMap(range -> range.waitsFor().stream())
                        .anyMatch(WAITS_FOR_FILES::contains);
        return state.members().stream()
                .filter(other -> other.role() == Role.SPARE || (isHeldUp && other.role() == Role.ACTIVE))
                .anyMatch(other -> heartbeats.canTakeRanges(other) && hasLasted(other.term()));
    }

    private Optional<String> faultOf(Term term) {
        return heartbeats
                .reportOf(term)
                .filter(_ -> heartbeats.isResponsive(term))
                .flatMap(_ -> heartbeats.of(term).fault);
    }

    /** Whether it has been as sick, or as well, as it is now for long enough. */
    private boolean hasLasted(Term term) {
        return context.nanos() - heartbeats.of(term).faultChangedNanos > patienceNanos();
    }

    private long patienceNanos() {
        return Math.max(
                TIMEOUTS_OF_PATIENCE * context.failureTimeoutNanos(),
                COLLECTIONS_OF_PATIENCE
                        * context.settings().collectionInterval().toNanos());
    }
}
