package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the ranges from a worker whose machine is slow, and keeps it on {@link Probation}. The worker is fenced, since a drain would go
 * through the slow machine. Late events alone never lead to that: its checkups must show a cause which its peers do not share.
 * See journal/decisions/slow-workers.md.
 */
final class SlowWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(SlowWorkers.class);

    /** One pause, however long, fails two checkups at most. */
    private static final int STRIKES_TO_ACT = 3;

    /** For what is not urgent: naming a cause, and passing over a spare. */
    private static final int STRIKES_THAT_LAST = 8;

    private static final long RANGES_REMEMBERED_NANOS = Duration.ofMinutes(10).toNanos();

    /** Ranges that were taken from a slow worker. */
    private record Taken(String from, List<Range> ranges, Ailment.Part part, long nanos) {}

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker roster;
    private final BooleanSupplier storeIsSound;
    private final BiConsumer<Member, String> fence;
    private final SlowBrokers brokers;
    private final PeerComparison comparison;
    private final Probation probation;
    private final List<Taken> taken = new ArrayList<>();

    /** @param storeIsSound whether the store could give a new owner all its state */
    SlowWorkers(
            LeaderContext context,
            HeartbeatTracker roster,
            BooleanSupplier storeIsSound,
            BiConsumer<Member, String> fence) {
        this.context = context;
        this.state = context.state();
        this.roster = roster;
        this.storeIsSound = storeIsSound;
        this.fence = fence;
        this.brokers = new SlowBrokers(context, () -> checkupsOf(_ -> true));
        this.comparison = new PeerComparison(brokers);
        this.probation = new Probation(context.failureTimeoutNanos());
    }

    void start() {
        brokers.start();
    }

    void onReport(Member member, Report report) {
        report.checkup().ifPresent(checkup -> onCheckup(member, report, checkup));
        roster.of(member.term()).onProbation = probation.of(member.id()).isPresent();
    }

    List<Problem> problems() {
        List<Problem> problems = new ArrayList<>(brokers.problems(this::isWorthNaming));
        for (Member member : state.members()) {
            String id = member.id();
            Optional<Ailment> served = probation.of(id).filter(_ -> member.role() == Role.SPARE);
            if (served.isPresent()) {
                problems.add(WorkerProblem.WORKER_ON_PROBATION.of(
                        id,
                        id + " is given no ranges until it has been well for a while. It was found slow: "
                                + served.get().words()));
            } else if (member.role() == Role.ACTIVE && roster.of(member.term()).strikes == STRIKES_THAT_LAST) {
                checkupOf(member)
                        .filter(this::isWorthNaming)
                        .flatMap(checkup -> comparison.ailmentOf(checkup, isMoving(member), List.of()))
                        .ifPresent(ailment -> problems.add(WorkerProblem.WORKER_SLOW.of(
                                id, id + " is slow, since " + ailment.words() + "; mend or replace its machine")));
            }
        }
        return problems;
    }

    private void onCheckup(Member member, Report report, Checkup checkup) {
        HeartbeatTracker.Presence presence = roster.of(member.term());
        boolean fails =
                checkup.findsAnythingSlow() && !report.throttled() && PeerComparison.fails(checkup, isMoving(member));
        presence.checkup = Optional.of(checkup).filter(_ -> !report.throttled());
        presence.strikes = Math.clamp(presence.strikes + (fails ? 1L : -1L), 0, STRIKES_THAT_LAST);
        // Asked from the first strike on, since the answer takes a request to the store.
        boolean canFailOver = fails
                && storeIsSound.getAsBoolean()
                && !report.outputRefused()
                && !roster.hasStoreBacklog(member.term());
        Optional<Ailment> ailment = fails && presence.strikes >= STRIKES_TO_ACT && (presence.onProbation || hasRoom())
                ? comparison.ailmentOf(checkup, isMoving(member), peersOf(member))
                : Optional.empty();
        probation.onCheckup(member.id(), ailment.isEmpty(), context.nanos());
        if (ailment.isEmpty() || presence.onProbation) {
            return;
        }
        if (member.role() == Role.SPARE && presence.strikes == STRIKES_THAT_LAST && report.stance() == Readiness.WARM) {
            LOG.warn(
                    "{} is given no ranges, since {}: {}",
                    member.id(),
                    ailment.get().words(),
                    checkup);
            probation.begin(member.id(), ailment.get(), context.nanos());
        } else if (member.role() == Role.ACTIVE && canFailOver && wouldGain(member, checkup, ailment.get())) {
            leave(member, checkup, ailment.get());
        }
    }

    private boolean hasRoom() {
        long percent = context.settings().slowWorkersPercent();
        return percent > 0
                && probation.count(context.nanos())
                        < Math.max(1, state.members().size() * percent / 100);
    }

    private boolean wouldGain(Member member, Checkup checkup, Ailment ailment) {
        long lateMillis = context.settings().failureTimeout().toMillis() / 4
                + context.settings().commitInterval().toMillis();
        return checkup.waitMillis() >= lateMillis
                && PeerComparison.median(peersOf(member), Checkup::waitMillis) < lateMillis
                && hasRelief(member, checkup)
                && !cameWithItsRanges(member, ailment);
    }

    /** Workers that have their own load take on more only once the objective is missed. */
    private boolean hasRelief(Member slow, Checkup checkup) {
        boolean isDire =
                checkup.waitMillis() > context.settings().latencyObjective().toMillis();
        return state.members().stream()
                .filter(other -> other.role() == Role.SPARE || (isDire && other.role() == Role.ACTIVE))
                .filter(other -> !other.term().equals(slow.term()))
                .anyMatch(other -> roster.canTakeRanges(other) && roster.of(other.term()).strikes < STRIKES_TO_ACT);
    }

    /** If the same ranges make one machine after another slow, the machines are not at fault. */
    private boolean cameWithItsRanges(Member member, Ailment ailment) {
        taken.removeIf(earlier -> context.nanos() - earlier.nanos() > RANGES_REMEMBERED_NANOS);
        List<Range> own = rangesOf(member);
        return taken.stream()
                .filter(earlier ->
                        earlier.part() == ailment.part() && !earlier.from().equals(member.id()))
                .flatMap(earlier -> earlier.ranges().stream())
                .anyMatch(range -> own.stream().anyMatch(range::overlaps));
    }

    private void leave(Member member, Checkup checkup, Ailment ailment) {
        LOG.warn("{} is slower than its peers: {}", member.id(), checkup);
        context.ports().witness().saw(CoverageMark.SLOW_WORKER_FENCED);
        taken.add(new Taken(member.id(), rangesOf(member), ailment.part(), context.nanos()));
        probation.begin(member.id(), ailment, context.nanos());
        fence.accept(member, "its events are late, and " + ailment.words());
    }

    /** A cause is named well before the objective is missed, but not while nobody would notice it. */
    private boolean isWorthNaming(Checkup checkup) {
        return checkup.waitMillis() > context.settings().latencyObjective().toMillis() / 5;
    }

    private boolean isMoving(Member member) {
        return state.tenuresOf(member.term()).anyMatch(epoch -> !epoch.isCurrent() || !roster.hasLanded(epoch));
    }

    private List<Range> rangesOf(Member member) {
        return state.tenuresOf(member.term())
                .filter(EpochState::isCurrent)
                .map(EpochState::range)
                .toList();
    }

    /** Spares ask little of their machines, so they are the measure only where nobody else works. */
    private List<Checkup> peersOf(Member member) {
        Predicate<Member> isOther = other -> !other.term().equals(member.term());
        List<Checkup> active = checkupsOf(isOther.and(other -> other.role() == Role.ACTIVE));
        return active.isEmpty() ? checkupsOf(isOther) : active;
    }

    private List<Checkup> checkupsOf(Predicate<Member> condition) {
        return state.members().stream()
                .filter(condition)
                .flatMap(member -> checkupOf(member).stream())
                .toList();
    }

    private Optional<Checkup> checkupOf(Member member) {
        return roster.isResponsive(member.term()) ? roster.of(member.term()).checkup : Optional.empty();
    }
}
